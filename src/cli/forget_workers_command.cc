#include <fmt/format.h>

#include <memory>

#include "base/containers.h"
#include "base/error.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/forget_workers.h"

namespace chainps {
namespace {

struct WorkerSelection {
  std::vector<std::string> worker_names;
  bool selects_inactive = false;
  bool selects_expired = false;
};

void run_forget_workers(const WorkerSelection& selection, const ClusterArguments& arguments) {
  if (selection.worker_names.empty() != selection.selects_inactive) {
    throw_error(StatusCode::kInvalidArgument, "give either worker ids or --inactive");
  }
  const ClusterFile cluster = ClusterFile::read(arguments.cluster_file);
  std::vector<WorkerId> workers;
  std::vector<NamedWorker> known_workers = list_named_workers(cluster, arguments.timeout);
  for (const std::string& name : selection.worker_names) {
    if (find_element(known_workers, workers.emplace_back(hash_worker_name(name)), &NamedWorker::id) == nullptr) {
      throw_error(StatusCode::kNotFound, "the cluster has no record of worker id {:?}", name);
    }
  }
  size_t forgotten_count = workers.size();
  if (selection.selects_inactive) {
    const size_t kept_count =
        selection.selects_expired ? 0 : std::erase_if(known_workers, std::mem_fn(&NamedWorker::has_expired));
    if (kept_count > 0)
      fmt::print("Kept {} expired worker ids, whose workers may only be cut off; --expired deletes them.\n",
                 kept_count);
    forgotten_count = forget_inactive_workers(cluster, known_workers, arguments.timeout);
  } else {
    forget_workers(cluster, workers, arguments.timeout);
  }
  fmt::print("Forgot {} worker ids. Their pushes remain in the model.\n", forgotten_count);
}

}  // namespace

void add_forget_workers_command(CLI::App& app) {
  const auto selection = std::make_shared<WorkerSelection>();
  CLI::App& command = add_cluster_command(
      app, "forget-workers", "Delete the last steps of worker ids that will not resume",
      [selection](const ClusterArguments& arguments) { run_forget_workers(*selection, arguments); });
  command.add_option("WORKER_ID", selection->worker_names, "A running worker with one of these ids fails");
  CLI::Option* inactive = command.add_flag("--inactive", selection->selects_inactive, "All workers that have closed");
  command.add_flag("--expired", selection->selects_expired, "Also those that were long disconnected, and may be alive")
      ->needs(inactive);
}

}  // namespace chainps
