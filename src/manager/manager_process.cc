#include "manager/manager_process.h"

#include "base/log.h"
#include "manager/etcd_store.h"
#include "membership/manager_node.h"
#include "net/listener.h"

namespace chainps {

struct ManagerProcess::State {
  State(const ManagerOptions& options, const Credentials& credentials)
      : loop(credentials),
        store(loop, options.cluster),
        node(loop, store, {get_manager_settings(options.cluster), options.cluster.managers, options.manager_index}),
        listener(options.listen_address.empty()
                     ? choose_listen_address(options.cluster.managers[options.manager_index]).to_string()
                     : options.listen_address,
                 credentials),
        thread(loop) {
    listener.start({{&loop, &node}});
    write_log("manager {} listens on {}", options.manager_index, listener.get_address());
  }

  EventLoop loop;
  EtcdStore store;
  ManagerNode node;
  Listener listener;
  LoopThread thread;
};

ManagerProcess::ManagerProcess(const ManagerOptions& options) {
  throw_if_error(validate_manager_settings(get_manager_settings(options.cluster)));
  if (options.manager_index >= options.cluster.managers.size()) {
    throw_error(StatusCode::kInvalidArgument, "manager index is {}, but the cluster file lists {} managers",
                options.manager_index, options.cluster.managers.size());
  }
  state_ = std::make_unique<State>(options, options.cluster.read_credentials());
}

ManagerProcess::~ManagerProcess() = default;

}  // namespace chainps
