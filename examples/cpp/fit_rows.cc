// Fits three rows to a target by gradient descent. If it is killed and started again, it resumes after its last step.

#include <chainps/client.h>

#include <algorithm>
#include <iostream>

namespace {

constexpr uint32_t kDim = 4;
constexpr uint64_t kStepCount = 100;
constexpr float kTarget = 3;

void fit_rows(const std::filesystem::path& cluster_file) {
  chainps::Client client = chainps::Client::connect(cluster_file, {.worker_id = "fit-rows"});
  const chainps::Table table =
      client.create_table({.name = "fitted", .dim = kDim, .optimizer = chainps::Optimizer::make_sgd(0.5F)});

  const std::vector<uint64_t> ids = {3, 17, 42};
  std::vector<float> rows(ids.size() * kDim);
  std::vector<float> gradients(rows.size());
  for (uint64_t step = client.get_last_step() + 1; step <= kStepCount; ++step) {
    client.pull({{table, ids, rows}});
    std::ranges::transform(rows, gradients.begin(), [](float value) { return value - kTarget; });
    client.push({{table, ids, gradients}}, {.step = step});
  }

  client.pull({{table, ids, rows}});
  std::cout << "step " << client.get_last_step() << ": " << rows.front() << '\n';
  client.close();
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "Usage: fit_rows CLUSTER_FILE\n";
    return 2;
  }
  try {
    fit_rows(argv[1]);
  } catch (const chainps::Error& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
