#include "session/range_call.h"

#include "base/containers.h"
#include "session/router.h"
#include "wire/codec.h"
#include "wire/listing_messages.h"
#include "wire/sections.h"

namespace chainps {
namespace {

constexpr Duration kBarrierPollInterval = 5ms;

}  // namespace

void RangeCall::start() {
  send_requests();
  finish_if_idle({});
}

void RangeCall::handle_reply(const Reply& reply) {
  if (reply.status.is_ok()) {
    handle_success(reply);
  } else {
    cancel_requests();
  }
  finish_if_idle(reply.status);
}

void RangeCall::finish_if_idle(const Status& status) {
  if (!has_pending_requests() && (!status.is_ok() || try_complete())) std::exchange(completion_, nullptr)(status);
}

void BatchCall::send_requests() {
  for (Buffer& request : requests_) send_request(std::move(request));
}

void BarrierScope::add_fragment(const Buffer& fragment) {
  arcs.insert(get_header<RequestHeader>(fragment).arc);
  for_each_section(fragment, [this](const Section& section) {
    if (!section.header.has_gradients()) tables.insert(section.header.table);
  });
}

// Invariant: after sync(), every range knows the worker's commit. A checkpoint's cut is each worker's highest commit at
// any range's stop mark, so a cut that has a push begun after the sync() also has this worker's pushes before it.
void BarrierCall::send_requests() {
  const Router& router = get_router();
  for (const Arc& arc : scope_.arcs) {
    send_request(build_barrier(
        {.operation = Operation::kBarrier, .arc = arc, .worker = router.get_worker(), .commit = router.get_commit()}));
  }
}

Buffer BarrierCall::build_barrier(const RequestHeader& header) const {
  const bool has_body =
      !scope_.tables.empty() && get_router().get_routes().get_map().active_version >= kTableBarrierVersion;
  return has_body ? encode_frame(header, BarrierRequest{{scope_.tables.begin(), scope_.tables.end()}})
                  : make_request(header);
}

// A poll's tag is the index of the range's first barrier.
void BarrierCall::handle_success(const Reply& reply) {
  const LogIndex first_index = reply.tag != 0 ? LogIndex{reply.tag} : reply.index;
  if (decode_value<BarrierReply>(reply.body)->oldest_staged_index > first_index) return;
  // No recovery can decide the staged fragments once a range is lost. Polling that range ends the call with its error.
  get_router().schedule_map_poll();
  const RangeConfig* lost_range = find_element(get_router().get_routes().get_map().ranges, true, &RangeConfig::is_lost);
  const Arc arc = lost_range != nullptr ? lost_range->arc : reply.arc;
  send_request(build_barrier({.operation = Operation::kBarrier, .arc = arc}), to_underlying(first_index),
               kBarrierPollInterval);
}

}  // namespace chainps
