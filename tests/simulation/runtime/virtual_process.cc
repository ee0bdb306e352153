#include "runtime/virtual_process.h"

#include "base/check.h"
#include "runtime/trace.h"

namespace chainps::simulation {

VirtualProcess::VirtualProcess(VirtualNetwork& network, Host& host, uint32_t loop_count, ServerId server_id)
    : network_(network),
      scheduler_(network.get_scheduler()),
      host_(host),
      server_id_(server_id),
      scheduler_origin_(scheduler_.get_time()),
      local_origin_(scheduler_.get_random().draw_duration(10s, 1000h)) {
  CHAINPS_CHECK(host.process == nullptr);
  write_trace("start {}", host.address);
  host.process = this;
  host.is_powered = true;
  while (loops_.size() < loop_count) loops_.emplace_back(network, *this);
}

void VirtualProcess::crash(CrashKind kind) {
  if (!is_alive()) return;
  write_trace("crash {}{}", host_.address, kind == CrashKind::kPowerLoss ? " silently" : "");
  host_.process = nullptr;
  host_.is_powered = kind != CrashKind::kPowerLoss;
  network_.release_sockets(host_);
}

void VirtualProcess::pause() {
  write_trace("pause {}", host_.address);
  for (VirtualLoop& loop : loops_) loop.set_paused(true);
}

void VirtualProcess::resume() {
  write_trace("resume {}", host_.address);
  for (VirtualLoop& loop : loops_) loop.set_paused(false);
}

void VirtualProcess::set_iteration_duration(Duration duration) {
  write_trace("iterations of {} take {} us", host_.address, duration / 1us);
  iteration_duration_ = duration;
  wake_loops();
}

void VirtualProcess::step_clock(Duration step) {
  write_trace("step the clock of {} by {} ms", host_.address, step / 1ms);
  local_origin_ += step;
  wake_loops();
}

void VirtualProcess::set_clock_rate(int64_t rate_percent) {
  write_trace("the clock of {} runs at {}%", host_.address, rate_percent);
  local_origin_ = get_local_time();
  scheduler_origin_ = scheduler_.get_time();
  clock_rate_percent_ = rate_percent;
  wake_loops();
}

void VirtualProcess::end_faults() {
  if (iteration_duration_ != kDefaultIterationDuration) set_iteration_duration(kDefaultIterationDuration);
  if (clock_rate_percent_ != 100) set_clock_rate(100);
  if (!is_running()) resume();
}

TimePoint VirtualProcess::get_local_time() const {
  return local_origin_ + (scheduler_.get_time() - scheduler_origin_) * clock_rate_percent_ / 100;
}

TimePoint VirtualProcess::convert_to_scheduler_time(TimePoint local_time) const {
  if (local_time == TimePoint::max()) return local_time;
  return scheduler_origin_ +
         ((local_time - local_origin_) * 100 + Duration(clock_rate_percent_ - 1)) / clock_rate_percent_;
}

void VirtualProcess::wake_loops() {
  for (VirtualLoop& loop : loops_) loop.request_iteration(scheduler_.get_time());
}

}  // namespace chainps::simulation
