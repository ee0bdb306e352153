// Times the change of shards while many workers share a large queue. See journal/shard-queue.md.
//
//   queue_benchmark CLUSTER_FILE [SHARDS [WORKERS [SECONDS_PER_SHARD [SECONDS]]]]
//
// A change runs from the last push of one shard until the first push of the next is acknowledged.

#include <fmt/format.h>

#include <algorithm>
#include <latch>
#include <mutex>
#include <random>
#include <thread>

#include "base/time.h"
#include "chainps/shard_queue.h"
#include "os/resources.h"

namespace chainps {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kIoThreadCount = 4;

void print_durations(std::string_view title, std::vector<double> durations_s) {
  if (durations_s.empty()) return;
  std::ranges::sort(durations_s);
  const auto get_ms = [&](size_t percent) { return 1000 * durations_s[(durations_s.size() - 1) * percent / 100]; };
  fmt::print("{}: {} times, p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms\n", title, durations_s.size(), get_ms(50),
             get_ms(99), get_ms(100));
  std::fflush(stdout);
}

void run_benchmark(const std::string& cluster_file, size_t shard_count, size_t worker_count, double shard_duration_s,
                   Duration duration) {
  std::vector<Client> clients;
  clients.reserve(worker_count + 1);
  for (size_t index = 0; index <= worker_count; ++index) {
    const auto io_thread = index < kIoThreadCount ? nullptr : clients[index % kIoThreadCount].get_io_thread();
    clients.push_back(Client::connect(cluster_file, {.io_thread = io_thread}));
  }
  const std::string name = fmt::format("benchmark-{}", clients.back().get_worker_hash());
  const Table table = clients.back().create_table({.name = "benchmark", .dim = 1});
  ShardQueue queue = ShardQueue::create(clients.back(), name);
  std::vector<std::string> names(shard_count);
  for (size_t index = 0; index < shard_count; ++index)
    names[index] = fmt::format("s3://clicks/part-{:08}.parquet", index);
  const auto add_time = Clock::now();
  queue.add_shards(names);
  print_durations("Adding all shards", {to_seconds(Clock::now() - add_time)});

  std::mutex mutex;
  std::vector<double> first_durations_s;
  std::vector<double> change_durations_s;
  std::vector<double> push_durations_s;
  std::latch start(static_cast<ptrdiff_t>(worker_count));
  const auto run_worker = [&](size_t index) {
    ShardQueue own_queue = ShardQueue::open(clients[index], name);
    std::mt19937 random(index);
    const std::vector<uint64_t> ids{index};
    const std::vector<float> gradients{1};
    start.arrive_and_wait();
    auto change_time = Clock::now();
    std::vector<double>* durations_s = &first_durations_s;
    for (const auto end_time = change_time + duration; change_time < end_time; durations_s = &change_durations_s) {
      ShardLease lease = own_queue.acquire_shard().value();
      lease.push({{table, ids, gradients}});
      if (const std::lock_guard lock(mutex); true) durations_s->push_back(to_seconds(Clock::now() - change_time));
      const auto push_time = Clock::now();
      lease.push({{table, ids, gradients}});
      if (const std::lock_guard lock(mutex); true) push_durations_s.push_back(to_seconds(Clock::now() - push_time));
      const double delay_s = std::uniform_real_distribution(0.0, 2 * shard_duration_s)(random);
      std::this_thread::sleep_for(std::chrono::duration<double>(delay_s));
      change_time = Clock::now();
      lease.complete();
    }
  };
  std::vector<std::jthread> workers;
  workers.reserve(worker_count);
  for (size_t index = 0; index < worker_count; ++index) workers.emplace_back(run_worker, index);
  workers.clear();
  print_durations("First shard, with all workers starting at once", first_durations_s);
  print_durations("Changing shards", change_durations_s);
  print_durations("A push of one row, for comparison", push_durations_s);

  clients.back().sync();
  const auto progress_time = Clock::now();
  const QueueProgress progress = queue.get_progress();
  print_durations("get_progress", {to_seconds(Clock::now() - progress_time)});
  fmt::print("{} shards were leased, and {} are completed\n", first_durations_s.size() + change_durations_s.size(),
             progress.completed_count);
  ShardQueue::drop(clients.back(), name);
}

}  // namespace
}  // namespace chainps

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const auto get_number = [&](size_t index, double fallback) {
    return index < arguments.size() ? std::stod(arguments[index]) : fallback;
  };
  chainps::raise_descriptor_limit();
  chainps::run_benchmark(arguments.at(0), static_cast<size_t>(get_number(1, 1e6)),
                         static_cast<size_t>(get_number(2, 2000)), get_number(3, 5),
                         std::chrono::seconds(static_cast<int64_t>(get_number(4, 30))));
} catch (const std::exception& error) {
  fmt::print(stderr, "queue_benchmark: {}\n", error.what());
  return 1;
}
