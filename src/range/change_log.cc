#include "range/change_log.h"

#include <algorithm>
#include <utility>

#include "base/containers.h"
#include "base/test_hooks.h"

namespace chainps {
namespace {

constexpr size_t kMaxMarkCount = 1024;
constexpr uint64_t kMinDeletionLimit = 4096;

}  // namespace

ChangeLog::ChangeLog(const ChangeLog& whole, const Arc& arc) : marks_(whole.marks_) {
  const auto is_in_arc = [&](const RowKey& key) { return arc.contains(get_ring_position(key.table, key.id)); };
  for (size_t index = 0; index < marks_.size(); ++index) {
    const size_t end = index + 1 < marks_.size() ? marks_[index + 1].deletion_count : whole.deletions_.size();
    const size_t first = std::exchange(marks_[index].deletion_count, deletions_.size());
    std::ranges::copy_if(std::span(whole.deletions_).subspan(first, end - first), std::back_inserter(deletions_),
                         is_in_arc);
  }
}

void ChangeLog::add_mark(uint64_t checkpoint, RowTime time) {
  std::erase_if(marks_, [&](const Mark& mark) { return mark.checkpoint == checkpoint; });
  marks_.push_back({checkpoint, time, deletions_.size()});
  drop_oldest_marks(marks_.size() > kMaxMarkCount ? 1 : 0);
}

void ChangeLog::rename_mark(uint64_t old_checkpoint, uint64_t checkpoint) {
  Mark* mark = find_element(marks_, old_checkpoint, &Mark::checkpoint);
  if (mark != nullptr && !find_mark(checkpoint)) mark->checkpoint = checkpoint;
}

std::optional<ChangeLog::Mark> ChangeLog::find_mark(uint64_t checkpoint) const {
  const Mark* mark = find_element(marks_, checkpoint, &Mark::checkpoint);
  return mark != nullptr ? std::optional(*mark) : std::nullopt;
}

void ChangeLog::drop_oldest_marks(size_t mark_count) {
  marks_.erase(marks_.begin(), marks_.begin() + static_cast<ptrdiff_t>(mark_count));
  const uint64_t deletion_count = marks_.empty() ? deletions_.size() : marks_.front().deletion_count;
  if (deletion_count == 0) return;
  deletions_ = std::vector(deletions_.begin() + static_cast<ptrdiff_t>(deletion_count), deletions_.end());
  for (Mark& mark : marks_) mark.deletion_count -= deletion_count;
}

void ChangeLog::record_deletions(TableId table, std::span<const uint64_t> ids, uint64_t row_count) {
  if (marks_.empty() || is_bug_seeded("increment_without_deletions")) return;
  for (const uint64_t id : ids) deletions_.push_back({table, id});
  const uint64_t limit = std::max(row_count / sizeof(RowKey), kMinDeletionLimit);
  if (deletions_.size() <= limit) return;
  // A margin keeps the cost of the copy constant per deletion.
  const uint64_t excess_count = deletions_.size() - limit * 3 / 4;
  drop_oldest_marks(std::ranges::lower_bound(marks_, excess_count, {}, &Mark::deletion_count) - marks_.begin());
}

std::vector<RowKey> ChangeLog::list_deletions(const Mark& mark) const {
  return {deletions_.begin() + static_cast<ptrdiff_t>(mark.deletion_count), deletions_.end()};
}

}  // namespace chainps
