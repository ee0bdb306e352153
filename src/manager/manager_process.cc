#include "manager/manager_process.h"

#include "base/error.h"
#include "base/log.h"
#include "manager/checkpoint_scheduler.h"
#include "manager/etcd_records.h"
#include "manager/etcd_store.h"
#include "manager/manager_metrics.h"
#include "membership/manager_node.h"
#include "metrics/http_server.h"
#include "metrics/loop_query.h"
#include "metrics/metric_writer.h"
#include "net/listener.h"
#include "os/polling.h"

namespace chainps {
namespace {

HostPort choose_metrics_address(const ManagerOptions& options, const Listener& listener) {
  const HostPort address = HostPort::parse(listener.get_address());
  return options.metrics_port == 0 ? address.add_port_offset(1) : HostPort{address.host, options.metrics_port};
}

}  // namespace

struct ManagerProcess::State {
  State(const ManagerOptions& options, const Credentials& credentials)
      : loop(credentials),
        store(loop, options.cluster),
        node(loop, store, {get_manager_settings(options.cluster), options.cluster.managers, options.manager_index}),
        listener(options.listen_address.empty()
                     ? choose_listen_address(options.cluster.managers[options.manager_index]).to_string()
                     : options.listen_address,
                 credentials),
        thread(loop),
        metrics_server(
            Socket::listen_on(choose_metrics_address(options, listener)),
            {{"/metrics", MetricWriter::kContentType, [this] { return format_manager_metrics(query_status()); }},
             {"/targets", "application/json", [this] { return format_scrape_targets(query_status()); }}}),
        checkpoints(options.cluster, [this](const CheckpointStatus& status) {
          loop.post([this, status] { node.set_checkpoint_status(status); });
        }) {
    listener.start({{&loop, &node}});
    write_log("manager {} listens on {}", options.manager_index, listener.get_address());
  }

  StatusResponse query_status() {
    return query_loop(loop, [this] { return node.get_status(); });
  }

  EventLoop loop;
  EtcdStore store;
  ManagerNode node;
  Listener listener;
  LoopThread thread;
  HttpServer metrics_server;
  CheckpointScheduler checkpoints;
};

ManagerProcess::ManagerProcess(const ManagerOptions& options) {
  throw_if_error(validate_manager_settings(get_manager_settings(options.cluster)));
  if (options.manager_index >= options.cluster.managers.size()) {
    throw_error(StatusCode::kInvalidArgument, "manager index is {}, but the cluster file lists {} managers",
                options.manager_index, options.cluster.managers.size());
  }
  state_ = std::make_unique<State>(options, options.cluster.read_credentials());
  const auto follow_restore = [this, options, etcd = std::make_shared<EtcdClient>(options.cluster)](const auto&) {
    // A manager that remembered the previous cluster would write it back, as after a rollback of etcd.
    if (!read_record<RestoreRecord>(*etcd, RestoreRecord::kKey).suspends_managers) {
      if (!state_) state_ = std::make_unique<State>(options, options.cluster.read_credentials());
    } else if (std::exchange(state_, nullptr)) {
      write_log("suspended until 'chainps restore' has replaced the cluster");
    }
  };
  restore_watcher_ = start_polling_thread("watch for a restore", follow_restore);
}

ManagerProcess::~ManagerProcess() = default;

}  // namespace chainps
