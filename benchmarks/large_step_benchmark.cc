// One large trainer in a closed loop, for large_trainer.py. It also builds against version 0.3.
//
// Usage: large_step_benchmark CLUSTER_FILE ID_COUNT DIM TABLE_COUNT TABLE_ROW_COUNT ZIPF_EXPONENT DTYPE THREADS SEED
//        SECONDS
//
// Prints "ready" after a warm-up, waits for a line of input, and then prints its totals as JSON.

#include <chrono>
#include <cmath>
#include <ctime>
#include <iostream>
#include <random>
#include <string>

#include "chainps/client.h"

namespace chainps {
namespace {

constexpr size_t kIdBatchCount = 4;

struct StepShape {
  size_t id_count;
  uint32_t dim;
  size_t table_count;
  size_t table_row_count;
  double zipf_exponent;  // 0 selects distinct, uniform ids.
  bool is_bfloat16;
  size_t thread_count;
};

double read_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

double read_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

template <class Options>
Options make_options(const StepShape& shape) {
  Options options{.bfloat16 = shape.is_bfloat16};
  if constexpr (requires { options.thread_count; }) options.thread_count = shape.thread_count;
  return options;
}

template <class Pull, class Push>
void select_bfloat16(Pull& pull, Push& push) {
  if constexpr (requires { pull.bfloat16_output; }) {
    pull.bfloat16_output = {reinterpret_cast<uint16_t*>(pull.output.data()), pull.output.size()};
    push.bfloat16_values = {reinterpret_cast<const uint16_t*>(push.values.data()), push.values.size()};
    pull.output = {};
    push.values = {};
  }
}

/// The arguments of one step. Each table has its own arrays, as each module of a model has.
class StepBatch {
 public:
  void add_table(const Table& table, const StepShape& shape, std::span<float> rows, std::span<const float> gradients,
                 std::mt19937_64& random) {
    std::vector<uint64_t>& ids = ids_.emplace_back(shape.id_count / shape.table_count);
    std::vector<bool> is_used(shape.table_row_count);
    const double power = 1 - shape.zipf_exponent;
    const double span = std::pow(shape.table_row_count, power) - 1;
    for (uint64_t& id : ids) {
      do {
        const double rank = std::pow(1 + std::generate_canonical<double, 53>(random) * span, 1 / power);
        id = (shape.zipf_exponent > 0 ? static_cast<uint64_t>(rank) * 2654435761 : random()) % shape.table_row_count;
      } while (shape.zipf_exponent == 0 && is_used[id]);
      distinct_row_count += is_used[id] ? 0 : 1;
      is_used[id] = true;
    }
    pulls.push_back({table, ids, rows});
    pushes.push_back({table, ids, gradients});
    if (shape.is_bfloat16) select_bfloat16(pulls.back(), pushes.back());
  }

  std::vector<TablePull> pulls;
  std::vector<TablePush> pushes;
  size_t distinct_row_count = 0;

 private:
  std::vector<std::vector<uint64_t>> ids_;
};

void run_trainer(const std::string& cluster_file, const StepShape& shape, uint64_t seed, double duration_s) {
  Client client = Client::connect(cluster_file, make_options<ClientOptions>(shape));
  std::mt19937_64 random(seed);
  std::vector<StepBatch> batches(kIdBatchCount);
  const size_t value_count = shape.id_count / shape.table_count * shape.dim;
  std::vector rows(shape.table_count, std::vector<float>(value_count));
  const std::vector gradients(shape.table_count, std::vector<float>(value_count, 0.5F));
  for (size_t index = 0; index < shape.table_count; ++index) {
    const Table table = client.get_table("t" + std::to_string(index));
    for (StepBatch& batch : batches) batch.add_table(table, shape, rows[index], gradients[index], random);
  }
  for (const StepBatch& batch : std::span(batches).first(2)) {
    client.pull(batch.pulls);
    client.push(batch.pushes);
  }
  std::cout << "ready\n" << std::flush;
  std::cin.get();

  const uint64_t initial_retry_count = client.get_counters().retry_count;
  const double start_cpu_s = read_cpu_seconds();
  const double start_s = read_seconds();
  double pull_s = 0;
  double build_s = 0;
  double max_step_s = 0;
  size_t step_count = 0;
  size_t row_count = 0;
  for (; read_seconds() < start_s + duration_s; ++step_count) {
    const StepBatch& batch = batches[step_count % kIdBatchCount];
    const double pull_start_s = read_seconds();
    client.pull(batch.pulls);
    const double push_start_s = read_seconds();
    const Future push = client.push_async(batch.pushes);
    build_s += read_seconds() - push_start_s;
    push.wait();
    pull_s += push_start_s - pull_start_s;
    max_step_s = std::max(max_step_s, read_seconds() - pull_start_s);
    row_count += batch.distinct_row_count;
  }
  std::cout << R"({"steps": )" << step_count << R"(, "rows": )" << row_count << R"(, "seconds": )"
            << read_seconds() - start_s << R"(, "pull_s": )" << pull_s << R"(, "build_s": )" << build_s
            << R"(, "max_step_s": )" << max_step_s << R"(, "cpu_s": )" << read_cpu_seconds() - start_cpu_s
            << R"(, "retries": )" << client.get_counters().retry_count - initial_retry_count << "}\n"
            << std::flush;
}

}  // namespace
}  // namespace chainps

int main(int argument_count, char** arguments) {
  const std::vector<std::string> words(arguments, arguments + argument_count);
  try {
    chainps::run_trainer(
        words.at(1),
        {std::stoul(words.at(2)), static_cast<uint32_t>(std::stoul(words.at(3))), std::stoul(words.at(4)),
         std::stoul(words.at(5)), std::stod(words.at(6)), words.at(7) == "bfloat16", std::stoul(words.at(8))},
        std::stoul(words.at(9)), std::stod(words.at(10)));
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
