#include "session/request_group.h"

#include "session/router.h"

namespace chainps {

void RequestGroup::send_request(Buffer request, uint64_t tag, Duration delay) {
  router_.submit_request(*this, std::move(request), tag, delay);
}

void RequestGroup::cancel_requests() {
  if (has_pending_requests()) router_.cancel_requests(*this);
}

}  // namespace chainps
