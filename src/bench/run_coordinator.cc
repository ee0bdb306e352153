#include "bench/run_coordinator.h"

#include "base/error.h"
#include "base/hash.h"
#include "bench/bench_table.h"
#include "bench/progress.h"
#include "bench/waiting.h"
#include "os/random_id.h"

namespace chainps::bench {
namespace {

constexpr Duration kBarrierTimeout = 30min;

/// The steps of a dedicated worker id count the runs.
uint64_t take_run_number(const std::filesystem::path& cluster_file, const std::string& worker_id) {
  Client client = connect_client(cluster_file, worker_id);
  client.push({});
  return client.get_last_step();
}

std::string get_barrier_name(const RunSpec& spec) { return "barrier_of_" + spec.prefix; }

}  // namespace

std::string choose_run_prefix(const std::filesystem::path& cluster_file, const Workload& workload, Shard shard,
                              const std::string& run_id) {
  uint32_t run_hash = generate_random_id();
  if (shard.count > 1) {
    const std::string series = fmt::format("bench_{:x}_{}", hash_string(workload.text + run_id), shard.count);
    run_hash = mix_bits(hash_string(series) + take_run_number(cluster_file, fmt::format("{}_{}", series, shard.index)));
  }
  return fmt::format("bench_{:08x}_", run_hash);
}

void wait_for_shards(Client& client, const RunSpec& spec, Shard shard) {
  print_progress("Waiting for the other shards of {}*", spec.prefix);
  const Table barrier =
      client.create_table({.name = get_barrier_name(spec), .dim = 1, .optimizer = Optimizer::make_sgd(1)});
  const uint64_t ids[] = {0};
  const float gradient[] = {-1};
  client.push({{barrier, ids, gradient}});
  float arrival_count[] = {0};
  const auto have_all_arrived = [&] {
    client.pull({{barrier, ids, arrival_count}});
    return arrival_count[0] >= static_cast<float>(shard.count);
  };
  if (!wait_until(have_all_arrived, kBarrierTimeout)) {
    throw_error(StatusCode::kTimeout, "only {} of {} shards have started: restart all with a new --run-id",
                arrival_count[0], shard.count);
  }
}

void release_shard_barrier(Client& client, const RunSpec& spec) {
  try {
    client.drop_table(get_barrier_name(spec));
  } catch (const Error& error) {  // The history of a lost cluster is still needed, to check its checkpoint.
    print_progress("Cannot drop table {:?}: {}", get_barrier_name(spec), error.what());
  }
}

}  // namespace chainps::bench
