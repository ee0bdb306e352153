// Records what a worker sends and receives through the public client, for check_history.py. See README.md.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>
#include <thread>
#include <utility>

#include "chainps/client.h"

namespace {

using Clock = std::chrono::steady_clock;
using Ids = std::vector<uint64_t>;
using Json = nlohmann::json;
using Seconds = std::chrono::duration<double>;

constexpr size_t kRowCount = 256;
constexpr size_t kRowsPerCall = 16;
constexpr size_t kMarkersPerPush = 8;
constexpr int kMaxWeight = 60;  // The float32 sums stay exact for millions of pushes per worker.
/// A row repeats its columns this often. That reveals a torn row, and makes it 1 KiB with 16 workers.
constexpr uint32_t kColumnCopyCount = 8;
constexpr uint64_t kIterationsPerBarrier = 8;
/// The workers of one machine write the same row of the overwritten table for this long, each at most once.
constexpr std::chrono::milliseconds kOverwrittenRowInterval{20};

volatile std::sig_atomic_t is_terminating = 0;

struct Options {
  std::string cluster_file;
  std::string directory;
  std::string table_name = "history";
  uint32_t worker_index = 0;
  uint32_t worker_count = 1;
  double duration_s = 60;
  double step_interval_s = 0.01;
  bool is_aligned = false;
  bool is_synchronous = false;
};

/// A new file with one JSON event per line. An event has reached the kernel, and so survives SIGKILL, once recorded.
class HistoryFile {
 public:
  HistoryFile(const Options& options, const std::string& prefix) {
    std::filesystem::create_directories(options.directory);
    for (int index = 0; descriptor_ < 0; ++index) {
      const std::string path = fmt::format("{}/{}-{:06}.jsonl", options.directory, prefix, index);
      descriptor_ = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | (options.is_synchronous ? O_SYNC : 0), 0644);
      if (descriptor_ < 0 && errno != EEXIST) throw std::system_error(errno, std::generic_category(), path);
    }
    if (options.is_synchronous) syncfs(descriptor_);  // Persists the directory entries.
  }
  ~HistoryFile() { close(descriptor_); }
  HistoryFile(const HistoryFile&) = delete;
  HistoryFile& operator=(const HistoryFile&) = delete;

  void record_event(const char* type, Json event = Json::object()) const {
    event["type"] = type;
    event["time_s"] = Seconds(Clock::now().time_since_epoch()).count();
    const std::string line = event.dump() + "\n";
    if (write(descriptor_, line.data(), line.size()) != std::ssize(line)) {
      throw std::system_error(errno, std::generic_category(), "cannot write the history");
    }
  }

 private:
  int descriptor_ = -1;
};

Ids make_ids(size_t count, uint64_t first_id = 0) {
  Ids ids(count);
  std::iota(ids.begin(), ids.end(), first_id);
  return ids;
}

std::vector<float> pull_values(chainps::Client& client, const chainps::Table& table, const Ids& ids) {
  std::vector<float> values(ids.size() * table.get_spec().dim);
  client.pull({{table, ids, values}});
  return values;
}

/// Keeps one copy of the columns of each shared row, and lists the rows whose copies differ.
Json encode_rows(const Ids& ids, std::span<const float> values) {
  const size_t dim = values.size() / ids.size();
  const size_t column_count = dim / kColumnCopyCount;
  std::vector<float> columns;
  Ids torn_ids;
  for (size_t index = 0; index < ids.size(); ++index) {
    const auto row = values.subspan(index * dim, dim);
    std::ranges::copy(row.first(column_count), std::back_inserter(columns));
    if (!std::ranges::equal(row.subspan(column_count), row.first(dim - column_count))) torn_ids.push_back(ids[index]);
  }
  return {{"ids", ids}, {"values", columns}, {"torn_ids", torn_ids}};
}

/// The steady clock restarts with each boot.
std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

class Worker {
 public:
  Worker(const Options& options, const HistoryFile& history)
      : options_(options),
        history_(history),
        client_(chainps::Client::connect(options.cluster_file,
                                         {.worker_id = fmt::format("{}-{}", options.table_name, options.worker_index),
                                          // Shows how long a call had been waiting when its process was killed.
                                          .check_interrupt = [&history] { history.record_event("wait"); }})),
        rows_(client_.create_table(
            {options.table_name, 2 * options.worker_count * kColumnCopyCount, chainps::Optimizer::make_sgd(1)})),
        markers_(client_.create_table({options.table_name + "_markers", 1, chainps::Optimizer::make_sgd(1)})),
        overwritten_(client_.create_table(
            {options.table_name + "_overwritten", options.worker_count, chainps::Optimizer::make_sgd(1)})),
        step_(client_.get_last_step()) {}

  void run_steps() {
    history_.record_event("open",
                          {{"worker", options_.worker_index}, {"last_step", step_}, {"boot_id", read_boot_id()}});
    const auto end_time = Clock::now() + Seconds(options_.duration_s);
    for (Ids ids = draw_ids(); is_terminating == 0 && Clock::now() < end_time;) {
      if (++iteration_count_ % kIterationsPerBarrier == 0) call_barrier();
      history_.record_event("pull");
      history_.record_event("pull_result", encode_rows(ids, pull_values(client_, rows_, ids)));
      wait_for_next_step();
      // Depending on its index, a worker has one to three pushes in flight. It then pulls the rows of the last.
      std::vector<chainps::Future> pushes;
      while (pushes.size() < options_.worker_index % 3) pushes.push_back(start_push(draw_ids()));
      ids = draw_ids();
      if (options_.worker_index % 2 == 1) {
        push_and_pull(ids, pushes);
      } else {
        pushes.push_back(start_push(ids));
        wait_for_pushes(pushes);
      }
    }
  }

 private:
  void wait_for_next_step() const {
    const double time_s = Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
    const double elapsed_s = options_.is_aligned ? std::fmod(time_s, options_.step_interval_s) : 0;
    std::this_thread::sleep_for(Seconds(options_.step_interval_s - elapsed_s));
  }

  /// Of each four workers, one calls sync() and one flush().
  void call_barrier() {
    if (options_.worker_index % 4 == 1) {
      history_.record_event("sync");
      client_.sync();
      history_.record_event("sync_result");
    } else if (options_.worker_index % 4 == 2) {
      history_.record_event("flush");
      client_.flush();
      history_.record_event("flush_result");
    }
  }

  void wait_for_pushes(const std::vector<chainps::Future>& pushes) const {
    for (const chainps::Future& push : pushes) {
      push.wait();
      history_.record_event("push_result", {{"step", push.get_step()}});
    }
  }

  /// Pulls the pushed rows, which are previews, and others. `pushes` are those already in flight.
  void push_and_pull(const Ids& ids, std::vector<chainps::Future>& pushes) {
    Ids pulled_ids;
    std::ranges::set_union(ids, draw_ids(), std::back_inserter(pulled_ids));
    pulled_values_.resize(pulled_ids.size() * rows_.get_spec().dim);
    const std::vector<chainps::TablePush> push = prepare_push(ids);
    history_.record_event("pull", {{"pushed_step", step_}});
    const auto futures = client_.push_pull_async(push, {{rows_, pulled_ids, pulled_values_}}, {.step = step_});
    pushes.push_back(futures.push);
    wait_for_pushes(pushes);
    futures.pull.wait();
    history_.record_event("pull_result", encode_rows(pulled_ids, pulled_values_));
  }

  chainps::Future start_push(const Ids& ids) {
    const std::vector<chainps::TablePush> push = prepare_push(ids);
    return client_.push_async(push, {.step = step_});
  }

  Ids draw_ids() {
    Ids ids(kRowsPerCall);
    std::ranges::sample(make_ids(kRowCount), ids.begin(), kRowsPerCall, random_);
    return ids;
  }

  /// Adds 1 and a random weight to this worker's two columns of `ids`, and 1 to marker rows that no other push touches.
  /// The result is valid until the next call.
  std::vector<chainps::TablePush> prepare_push(const Ids& ids) {
    const int weight = std::uniform_int_distribution(1, kMaxWeight)(random_);
    const size_t dim = rows_.get_spec().dim;
    gradients_.assign(ids.size() * dim, 0);
    for (size_t index = size_t{2} * options_.worker_index; index < gradients_.size(); index += dim / kColumnCopyCount) {
      gradients_[index] = -1;
      gradients_[index + 1] = static_cast<float>(-weight);
    }
    marker_ids_ = make_ids(kMarkersPerPush, random_());
    Json event{{"step", ++step_}, {"ids", ids}, {"weight", weight}, {"marker_ids", marker_ids_}};
    std::vector<chainps::TablePush> parts{{rows_, ids, gradients_}, {markers_, marker_ids_, marker_gradients_}};
    add_overwritten_row(parts, event);
    history_.record_event("push", event);
    return parts;
  }

  [[nodiscard]] uint64_t get_overwritten_id() const {
    return boot_hash_ + Clock::now().time_since_epoch() / kOverwrittenRowInterval;
  }

  /// Sets this worker's column to 1, by a gradient or by an assignment that clears the others, or deletes the row.
  void add_overwritten_row(std::vector<chainps::TablePush>& parts, Json& event) {
    const uint64_t id = get_overwritten_id();
    if (std::exchange(overwritten_id_, id) == id) return;
    const int draw = std::uniform_int_distribution(0, 15)(random_);
    overwritten_values_.assign(draw == 0 ? 0 : options_.worker_count, 0);
    chainps::TablePush& part =
        parts.emplace_back(chainps::TablePush{overwritten_, {&overwritten_id_, 1}, overwritten_values_});
    event["overwritten_ids"] = Ids{id};
    if (draw == 0) {
      part.kind = chainps::WriteKind::kDelete;
      event["write"] = "delete";
    } else if (draw == 1) {
      part.kind = chainps::WriteKind::kAssign;
      overwritten_values_[options_.worker_index] = 1;
      event["write"] = "assign";
    } else {
      overwritten_values_[options_.worker_index] = -1;
      event["write"] = "gradient";
    }
  }

  const Options& options_;
  const HistoryFile& history_;
  std::vector<float> gradients_;
  Ids marker_ids_;
  std::vector<float> marker_gradients_ = std::vector<float>(kMarkersPerPush, -1);
  uint64_t boot_hash_ = std::hash<std::string>{}(read_boot_id());
  uint64_t overwritten_id_ = get_overwritten_id();  // An earlier process of this worker may have written that row.
  std::vector<float> overwritten_values_;
  std::vector<float> pulled_values_;  // Outlives `client_`, which writes to it.
  chainps::Client client_;
  chainps::Table rows_;
  chainps::Table markers_;
  chainps::Table overwritten_;
  uint64_t step_;
  uint64_t iteration_count_ = 0;
  std::mt19937_64 random_{uint64_t{std::random_device{}()} << 32 | std::random_device{}()};
};

void run_worker(const Options& options) {
  if (options.worker_index >= options.worker_count) {
    throw std::invalid_argument(
        fmt::format("--worker-index {} is not below --worker-count {}", options.worker_index, options.worker_count));
  }
  std::signal(SIGTERM, [](int) { is_terminating = 1; });
  const HistoryFile history(options, fmt::format("worker-{}", options.worker_index));
  try {
    Worker(options, history).run_steps();
  } catch (const chainps::Error& error) {
    history.record_event("error", {{"message", error.what()}});
    throw;
  }
}

Ids read_recorded_ids(const std::string& directory, const char* key) {
  Ids ids;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() != ".jsonl") continue;
    std::ifstream file(entry.path());
    for (std::string line; std::getline(file, line).good();) {  // Skips an unterminated last line.
      std::ranges::copy(Json::parse(line).value(key, Ids{}), std::back_inserter(ids));
    }
  }
  return ids;
}

void run_audit(const Options& options) {
  chainps::Client client = chainps::Client::connect(options.cluster_file);
  client.sync();
  const Ids row_ids = make_ids(kRowCount);
  const Json rows = encode_rows(row_ids, pull_values(client, client.get_table(options.table_name), row_ids));
  const auto read_rows = [&](const char* table_suffix, const char* key) -> Json {
    const Ids ids = read_recorded_ids(options.directory, key);
    return {{"ids", ids}, {"values", pull_values(client, client.get_table(options.table_name + table_suffix), ids)}};
  };
  HistoryFile(options, "audit")
      .record_event("audit", {{"rows", rows},
                              {"markers", read_rows("_markers", "marker_ids")},
                              {"overwritten", read_rows("_overwritten", "overwritten_ids")}});
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Records a history for check_history.py");
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  app.add_option("--cluster", options.cluster_file, "The cluster file")->required();
  app.add_option("--directory", options.directory, "Receives one file per process")->required();
  app.add_option("--table", options.table_name, "A table name that no earlier history has used");

  CLI::App& work = *app.add_subcommand("work", "Pull and push until the duration ends or SIGTERM arrives");
  work.add_option("--worker-index", options.worker_index)->required();
  work.add_option("--worker-count", options.worker_count, "Over all machines")->required();
  work.add_option("--duration", options.duration_s, "In seconds");
  work.add_option("--step-interval", options.step_interval_s, "Seconds between a pull and the next push");
  work.add_flag("--aligned", options.is_aligned, "Push at multiples of --step-interval, so all workers send at once");
  work.add_flag("--fsync", options.is_synchronous, "Sync each event, for a machine that may lose power");
  work.callback([&] { run_worker(options); });
  app.add_subcommand("audit", "Record the final state, after all workers have ended")->callback([&] {
    run_audit(options);
  });
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "history_recorder: %s\n", error.what());
  return 1;
}
