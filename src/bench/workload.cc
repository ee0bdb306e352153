#include "bench/workload.h"

#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/containers.h"
#include "base/error.h"
#include "bench/random_faults.h"
#include "launcher/cluster_record.h"
#include "os/toml_reader.h"
#include "ring/cluster_map.h"
#include "shared_session/messages.h"

namespace chainps::bench {
namespace {

enum class Distribution { kZipf, kUniform };
enum class Phase { kSpread, kAligned };

constexpr std::string_view kActionNames[] = {"kill", "restart", "pause", "isolate"};
constexpr std::string_view kTargetNames[] = {"head",    "middle",      "tail",    "joiner", "copy_source",
                                             "manager", "etcd_leader", "workers", "domain"};
constexpr std::string_view kOptimizerNames[] = {"sgd", "adagrad", "rowwise_adagrad", "adam", "ftrl"};
constexpr std::string_view kDistributionNames[] = {"zipf", "uniform"};
constexpr std::string_view kKeyLayoutNames[] = {"sequential", "hashed", "strided"};
constexpr std::string_view kPhaseNames[] = {"spread", "aligned"};
constexpr std::string_view kAtomicityNames[] = {"push", "range"};

constexpr double kMaxSeconds = 30 * 24 * 3600;
constexpr int64_t kMaxWorkerCount = 1'000'000;

TableWorkload read_name_and_optimizer(TomlReader& reader, const Workload& workload) {
  TableWorkload table{.name = reader.read_string("name")};
  if (find_element(workload.tables, table.name, &TableWorkload::name) != nullptr) {
    reader.reject_value("name", "another table or tensor has this name");
  }
  table.optimizer = reader.read_enum<OptimizerKind>("optimizer", kOptimizerNames, table.optimizer);
  if (workload.bfloat16 && table.optimizer == OptimizerKind::kRowWiseAdagrad) {
    reader.reject_value("optimizer", "its updates cannot be counted with bfloat16 = true");
  }
  return table;
}

TableWorkload read_table(TomlReader& reader, const Workload& workload) {
  TableWorkload table = read_name_and_optimizer(reader, workload);
  table.row_count = reader.read_integer("rows", 1, UINT32_MAX);
  table.dim = reader.read_integer("dim", 1, kMaxDim);
  table.rows_per_step = reader.read_integer("rows_per_step", 1, table.row_count);
  table.zipf_exponent = reader.read_float("zipf_exponent", 0, 1e9, 1.05);
  if (table.zipf_exponent == 0) reader.reject_value("zipf_exponent", "must be positive");
  if (reader.read_enum<Distribution>("distribution", kDistributionNames, Distribution::kZipf) ==
      Distribution::kUniform) {
    table.zipf_exponent = 0;
  }
  table.key_layout = reader.read_enum<KeyLayout>("key_layout", kKeyLayoutNames, table.key_layout);
  table.hot_set_drift_s = reader.read_float("hot_set_drift_s", 0, kMaxSeconds, 0);
  table.prefill = reader.read_boolean("prefill", table.prefill);
  table.ttl_s = reader.read_float("ttl_s", kMinTtlSeconds, kMaxSeconds, 0);
  table.new_ids_per_step = std::ceil(reader.read_float("new_id_fraction", 0, 1, 0) * table.rows_per_step);
  table.rows_per_step -= table.new_ids_per_step;
  reader.reject_unknown_keys();
  return table;
}

TableWorkload read_tensor(TomlReader& reader, const Workload& workload) {
  TableWorkload tensor = read_name_and_optimizer(reader, workload);
  tensor.tensor_size = reader.read_integer("size", 1, UINT32_MAX);
  reader.reject_unknown_keys();
  return tensor;
}

uint32_t get_max_victim_count(FaultTarget target, const Workload& workload) {
  if (target == FaultTarget::kWorkers) return workload.get_session_count();
  if (target == FaultTarget::kDomain) return workload.failure_domain_count - 1;
  if (target == FaultTarget::kManager || target == FaultTarget::kEtcdLeader) return kLocalManagerCount;
  return target <= FaultTarget::kTail ? workload.replica_count : workload.server_count + workload.spare_count;
}

Fault read_fault(TomlReader& reader, const Workload& workload) {
  Fault fault{.at_s = reader.read_float("at_s", 0, workload.duration_s),
              .action = reader.read_enum<FaultAction>("action", kActionNames),
              .target = reader.read_enum<FaultTarget>("target", kTargetNames)};
  if (fault.target == FaultTarget::kDomain && workload.failure_domain_count < 2)
    reader.reject_value("target", "requires failure_domains = 2 or more");
  fault.count = reader.read_integer("count", 1, get_max_victim_count(fault.target, workload), 1);
  fault.duration_s = reader.read_float("duration_s", 0, kMaxSeconds, 0);
  reader.reject_unknown_keys();
  return fault;
}

void read_cluster_keys(TomlReader& reader, Workload& workload) {
  workload.replica_count = reader.read_integer("replicas", 1, kMaxReplicaCount, workload.replica_count);
  workload.server_count = reader.read_integer("servers", workload.replica_count, kMaxRangeCount);
  workload.encryption = reader.read_enum<Encryption>("encryption", kEncryptionNames, workload.encryption);
  workload.durability = reader.read_enum<Durability>("durability", kDurabilityNames, workload.durability);
  workload.min_failure_timeout_ms = reader.read_integer("min_failure_timeout_ms", kMinFailureTimeoutMs,
                                                        kMaxFailureTimeoutMs, workload.min_failure_timeout_ms);
  workload.spare_count = reader.read_integer("spare_servers", 0, kMaxSpareCount, 0);
  workload.range_count = reader.read_integer("ranges", 1, kMaxRangeCount, workload.range_count);
  workload.failure_domain_count = reader.read_integer("failure_domains", 1, workload.server_count, 0);
  workload.server_thread_count =
      reader.read_integer("server_threads", 1, kMaxServerThreadCount, workload.server_thread_count);
}

void read_worker_keys(TomlReader& reader, Workload& workload) {
  workload.worker_count = reader.read_integer("workers", 1, kMaxWorkerCount);
  workload.workers_per_process = reader.read_integer("workers_per_process", 1, kMaxWorkerCount, 0);
  workload.ranks_per_session = reader.read_integer("ranks_per_session", 1, kMaxRanksPerSession, 1);
  if (workload.worker_count % workload.ranks_per_session != 0)
    reader.reject_value("ranks_per_session", fmt::format("must divide workers = {}", workload.worker_count));
  workload.coalesce = reader.read_boolean("coalesce", workload.coalesce);
  workload.atomicity = reader.read_enum<Atomicity>("atomicity", kAtomicityNames, workload.atomicity);
  workload.bfloat16 = reader.read_boolean("bfloat16", workload.bfloat16);
  workload.group_ranges = reader.read_boolean("group_ranges", workload.group_ranges);
  workload.merge_pushes = reader.read_boolean("merge_pushes", workload.merge_pushes);
  if (workload.merge_pushes && workload.atomicity != Atomicity::kRange) {
    reader.reject_value("merge_pushes", "requires atomicity = \"range\"");
  }
  workload.duration_s = reader.read_float("duration_s", 0.001, kMaxSeconds);
  workload.step_interval_ms =
      reader.read_float("step_interval_ms", 0.01, 1000 * kMaxSeconds, workload.step_interval_ms);
  workload.is_aligned = reader.read_enum<Phase>("phase", kPhaseNames, Phase::kSpread) == Phase::kAligned;
  workload.straggler_fraction = reader.read_float("straggler_fraction", 0, 1, 0);
  workload.straggler_factor = reader.read_float("straggler_factor", 1, 1e6, 1);
  workload.pull_delay_ms = reader.read_float("pull_delay_ms", 0, 1000 * kMaxSeconds, 0);
  workload.push_pull = reader.read_boolean("push_pull", workload.push_pull);
  if (workload.push_pull && workload.pull_delay_ms > 0) {
    throw_error(StatusCode::kInvalidArgument, "pull_delay_ms must be 0 with push_pull = true, got {}",
                workload.pull_delay_ms);
  }
}

}  // namespace

std::string_view get_action_name(FaultAction action) { return kActionNames[static_cast<size_t>(action)]; }
std::string_view get_target_name(FaultTarget target) { return kTargetNames[static_cast<size_t>(target)]; }

double Workload::get_step_interval_s(uint32_t worker) const {
  const uint32_t session = worker / ranks_per_session;
  const bool is_straggler = std::round((session + 1) * straggler_fraction) > std::round(session * straggler_fraction);
  return step_interval_ms / 1000 * (is_straggler ? straggler_factor : 1);
}

double Workload::get_due_time_s(uint32_t worker, uint64_t slot) const {
  const uint32_t session = worker / ranks_per_session;
  const double phase = is_aligned ? 0 : static_cast<double>(session) / get_session_count();
  return (static_cast<double>(slot) + phase) * get_step_interval_s(worker);
}

uint64_t Workload::count_due_steps(uint32_t worker, double time_s) const {
  const double elapsed_s = std::min(time_s, duration_s) - get_due_time_s(worker, 0);
  return static_cast<uint64_t>(std::max(0.0, std::ceil(elapsed_s / get_step_interval_s(worker) - 1e-6)));
}

Workload parse_workload(const std::string& text, std::string_view source_name) {
  TomlReader reader = TomlReader::parse_text(text, source_name);
  Workload workload{.text = text, .name = reader.read_string("name")};
  workload.seed = reader.read_integer("seed", INT64_MIN, INT64_MAX);
  read_cluster_keys(reader, workload);
  read_worker_keys(reader, workload);
  for (TomlReader& table : reader.read_tables("tables")) workload.tables.push_back(read_table(table, workload));
  for (TomlReader& tensor : reader.read_tables("tensors")) workload.tables.push_back(read_tensor(tensor, workload));
  const double fault_interval_s = reader.read_float("random_fault_interval_s", 0.5, kMaxSeconds, 0);
  for (TomlReader& fault : reader.read_tables("faults")) workload.faults.push_back(read_fault(fault, workload));
  if (fault_interval_s > 0) {
    if (!workload.faults.empty())
      reader.reject_value("random_fault_interval_s",
                          "cannot be combined with [[faults]], which --set 'faults=[]' removes");
    workload.faults = generate_random_faults(workload, fault_interval_s);
  }
  reader.reject_unknown_keys();
  if (workload.tables.empty()) {
    throw_error(StatusCode::kInvalidArgument, "{}: needs at least one [[tables]] or [[tensors]] entry", source_name);
  }
  std::ranges::stable_sort(workload.faults, {}, &Fault::at_s);
  return workload;
}

std::string override_keys(const std::string& text, const std::vector<std::string>& assignments) {
  toml::table document = toml::parse(text);
  for (const std::string& assignment : assignments) {
    try {
      for (auto&& [key, value] : toml::parse(assignment)) document.insert_or_assign(key, value);
    } catch (const toml::parse_error& error) {
      throw_error(StatusCode::kInvalidArgument, "--set {}: expected KEY=VALUE in TOML, with strings in quotes: {}",
                  assignment, error.description());
    }
  }
  return (std::ostringstream() << document).str();
}

}  // namespace chainps::bench
