#include "runtime/virtual_store.h"

#include "base/test_hooks.h"

namespace chainps::simulation {
namespace {
constexpr Duration kMinStoreLatency = 200us;
constexpr Duration kMaxStoreLatency = 5ms;
constexpr Duration kCallTimeout = 500ms;
}  // namespace

void VirtualStore::restart_members(RecoveryCause cause) {
  ++restart_count;
  if (is_bug_seeded(cause == RecoveryCause::kRestart ? "restarted_store_is_trusted" : "restored_store_is_trusted"))
    return;
  records[kMapKey] = mark_map_record(records[kMapKey], cause);
}

void VirtualStoreClient::read_record(const std::string& key, Callback callback) {
  start_call(key, [](std::string& /*value*/) { return StatusCode::kOk; }, callback);
}

void VirtualStoreClient::compare_and_swap(const std::string& key, std::string expected_value, std::string new_value,
                                          Callback callback) {
  const auto swap_value = [this, key, expected_value = std::move(expected_value),
                           new_value = std::move(new_value)](std::string& value) {
    if (value != expected_value) return StatusCode::kConflict;
    value = key == kMapKey && store_.map_swap_filter ? store_.map_swap_filter(value, new_value) : new_value;
    return value == new_value ? StatusCode::kOk : StatusCode::kConflict;
  };
  start_call(key, swap_value, callback);
}

void VirtualStoreClient::start_call(const std::string& key, const Transaction& transaction, const Callback& callback) {
  Scheduler& scheduler = network_.get_scheduler();
  Random& random = scheduler.get_random();
  const bool is_reachable = store_.is_available && network_.is_reachable(loop_.get_process().get_host(), store_.host);
  const bool times_out = !is_reachable || random.draw_boolean(store_.ambiguous_percent);
  if (times_out) {
    complete_call(random.draw_duration(kMaxStoreLatency, kCallTimeout), callback, {StatusCode::kUnavailable, "timeout"},
                  "");
    if (!is_reachable || random.draw_boolean(25)) return;
    record_probe("ambiguous_store_call");
  }
  const Duration delay = random.draw_duration(kMinStoreLatency, times_out ? 2 * kCallTimeout : kMaxStoreLatency);
  scheduler.schedule_task(delay, [=, this, &random, restart_count = store_.restart_count] {
    std::string& value = store_.records[key];
    const StatusCode code =
        restart_count == store_.restart_count && !is_outdated() ? transaction(value) : StatusCode::kUnavailable;
    if (!times_out) complete_call(random.draw_duration(kMinStoreLatency, kMaxStoreLatency), callback, {code}, value);
  });
}

void VirtualStoreClient::complete_call(Duration delay, const Callback& callback, const Status& status,
                                       const std::string& value) {
  Task completion = [=, this] {
    callback(status, value);
    callback_observer_();
  };
  network_.get_scheduler().schedule_task(
      delay, [this, completion = std::move(completion)]() mutable { loop_.post_task(std::move(completion)); });
}

}  // namespace chainps::simulation
