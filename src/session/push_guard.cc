#include "session/push_guard.h"

#include <algorithm>

#include "wire/sections.h"

namespace chainps {

bool GuardVerifier::is_decided(const std::shared_ptr<PushGuard>& guard) const {
  return guard->is_violated || (guard == guard_ && !has_pending_requests());
}

void GuardVerifier::start_verification(const std::shared_ptr<PushGuard>& guard) {
  if (has_pending_requests()) return;
  guard_ = guard;
  const SectionHeader section{.table = guard->table,
                              .kind = SectionKind::kRead,
                              .row_count = 1,
                              .dim = static_cast<uint32_t>(guard->expected_values.size())};
  const uint64_t position = get_ring_position(guard->table, guard->id);
  Buffer request = allocate_frame(RequestHeader{.operation = Operation::kPull, .arc = {position, position}},
                                  section.get_section_bytes());
  std::byte* body = get_body<RequestHeader>(request).data();
  append_section(body, section).ids[0] = guard->id;
  send_request(std::move(request));
}

void GuardVerifier::reset() {
  cancel_requests();
  guard_.reset();
}

void GuardVerifier::handle_reply(const Reply& reply) {
  if (!reply.status.is_ok()) {
    guard_.reset();
  } else if (!std::ranges::equal(reply.body, std::as_bytes(std::span(guard_->expected_values)))) {
    guard_->is_violated = true;
  }
  handler_(reply.status);
}

}  // namespace chainps
