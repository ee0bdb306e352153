#include "net/acknowledgement_policy.h"

namespace chainps {

void AcknowledgementPolicy::handle_input(Socket& socket, size_t byte_count, TimePoint now) {
  input_time_ = now;
  input_bytes_ += byte_count;
  if (is_idle_after_large_input_ && input_bytes_ >= kMinLargeInputBytes) socket.send_acknowledgement();
}

void AcknowledgementPolicy::prepare_output(Socket& socket, TimePoint now) {
  if (input_bytes_ == 0) return;
  const bool was_idle = now - input_time_ >= kMinIdleTime;
  if (std::exchange(input_bytes_, 0) >= kMinLargeInputBytes) is_idle_after_large_input_ = was_idle;
  if (was_idle) socket.delay_acknowledgement();
}

void NoticeAcknowledgementPolicy::handle_input(Socket& socket, bool ends_with_notice, TimePoint now) {
  if (notice_time_) is_idle_after_notice_ = now - *notice_time_ >= AcknowledgementPolicy::kMinIdleTime;
  notice_time_ = ends_with_notice ? std::optional(now) : std::nullopt;
  if (!ends_with_notice || !is_idle_after_notice_) return;
  socket.send_acknowledgement();
  socket.delay_acknowledgement();
}

}  // namespace chainps
