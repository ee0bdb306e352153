#include "chain/catch_up.h"

#include "base/check.h"
#include "base/test_hooks.h"
#include "chain/joiner_log.h"

namespace chainps {

CatchUp::CatchUp(RangeLog& former_log, const RangeLog& stream_log) : former_log_(former_log), stream_log_(stream_log) {
  if (LogPersistence* persistence = former_log_.get_persistence()) persistence->suspend_writes();
}

void CatchUp::replay_message(const Buffer& message) {
  for (const Buffer& entry : split_frames(get_chain_body(message))) {
    record_probe("entry_replayed");
    apply_acknowledged_entry(entry);
  }
}

bool CatchUp::try_finish(size_t byte_limit) {
  const LogIndex acknowledged_index = stream_log_.get_applied_index();
  for (size_t byte_count = 0; !queued_entries_.empty(); queued_entries_.pop_front()) {
    const Buffer& entry = queued_entries_.front();
    if (get_header<RequestHeader>(entry).index > acknowledged_index) break;
    if (byte_count >= byte_limit) return false;
    record_probe("entry_committed_during_catch_up");
    byte_count += entry.size();
    if (!is_bug_seeded("catch_up_skips_queued_entry")) apply_acknowledged_entry(entry);
  }
  apply_retained_entries(acknowledged_index);

  // The stream has delivered all that the tail holds, so any other entry of `former_log_` was never acknowledged.
  if (former_log_.get_last_index() > stream_log_.get_last_index()) record_probe("stale_suffix_discarded");
  if (!is_bug_seeded("catch_up_keeps_stale_suffix")) former_log_.discard_retained_entries();
  for (Buffer& entry : queued_entries_) former_log_.try_append(std::move(entry));
  CHAINPS_CHECK(former_log_.get_last_index() == stream_log_.get_last_index());
  if (LogPersistence* persistence = former_log_.get_persistence()) persistence->start_snapshot();
  record_probe(former_log_.get_persistence() != nullptr ? "durable_catch_up" : "catch_up");
  return true;
}

void CatchUp::apply_acknowledged_entry(const Buffer& entry) {
  // An evicted member may have retained another entry at this index, which never reached the rest of its chain.
  if (!former_log_.try_append(entry) && !is_bug_seeded("catch_up_keeps_stale_entry")) former_log_.replace_entry(entry);
  apply_retained_entries(get_header<RequestHeader>(entry).index);
}

void CatchUp::apply_retained_entries(LogIndex index) {
  CHAINPS_CHECK(index <= former_log_.get_last_index());  // See ReplayLog::get_first_epoch().
  former_log_.apply_entries(index);
}

}  // namespace chainps
