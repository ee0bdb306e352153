#include "checkpoint_tools/load.h"

#include "client/blocking_calls.h"

namespace chainps {

void load_checkpoint(const ClusterFile& cluster, const ClusterMap& map, const CheckpointDirectory& checkpoint,
                     Duration timeout) {
  const auto run_loader = [&](const std::function<void(CheckpointLoader&)>& load) {
    EventLoop loop(cluster.read_credentials());
    CheckpointLoader loader(loop, cluster.managers, map, [&](const ManagerCaller& managers, const auto& condition) {
      loop.run_iteration(0s);  // Sends the queued requests even if the window has room for more.
      run_loop_until(loop, managers, timeout, condition);
    });
    load(loader);
  };
  checkpoint.process_ranges([&](const auto& take_index) {
    run_loader([&](CheckpointLoader& loader) {
      while (const auto index = take_index()) {
        checkpoint.open_range(*index).read_rows(std::bind_front(&CheckpointLoader::load_records, &loader));
        loader.flush_requests();
      }
    });
  });
  run_loader([&](CheckpointLoader& loader) { loader.load_sessions(checkpoint.get_manifest()); });
}

}  // namespace chainps
