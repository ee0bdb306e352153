// The C++ side of python_overhead.py, which creates the tables. Prints the mean time of a standard step in
// microseconds.

#include <fmt/format.h>

#include <chrono>

#include "chainps/client.h"

namespace chainps {
namespace {

constexpr uint64_t kBatchCount = 50;
constexpr uint64_t kDim = 64;

struct TableBatches {
  TableBatches(Table table, uint64_t row_count)
      : table(std::move(table)), ids(kBatchCount), rows(row_count * kDim), gradients(rows.size(), 1) {
    for (uint64_t id = 0; id < kBatchCount * row_count; ++id) ids[id / row_count].push_back(id);
  }

  TablePull make_pull(uint64_t step) { return {table, ids[step % kBatchCount], rows}; }
  TablePush make_push(uint64_t step) { return {table, ids[step % kBatchCount], gradients}; }

  Table table;
  std::vector<std::vector<uint64_t>> ids;
  std::vector<float> rows;
  std::vector<float> gradients;
};

double measure_step_us(const char* cluster_file, uint64_t step_count) {
  Client client = Client::connect(cluster_file);
  TableBatches item(client.get_table("item"), 1536);
  TableBatches user(client.get_table("user"), 512);
  const auto run_steps = [&](uint64_t count) {
    for (uint64_t step = 0; step < count; ++step) {
      client.pull({item.make_pull(step), user.make_pull(step)});
      client.push({item.make_push(step), user.make_push(step)});
    }
  };
  run_steps(kBatchCount);
  const auto start_time = std::chrono::steady_clock::now();
  run_steps(step_count);
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start_time).count() / step_count;
}

}  // namespace
}  // namespace chainps

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "Usage: step_benchmark CLUSTER_FILE STEP_COUNT\n");
    return 2;
  }
  fmt::print("{}\n", chainps::measure_step_us(argv[1], std::stoull(argv[2])));
}
