#include "manager/manager_process.h"

#include "base/error.h"
#include "base/log.h"
#include "etcd/stop_token.h"
#include "manager/catalog_auditor.h"
#include "manager/catalog_service.h"
#include "manager/checkpoint_scheduler.h"
#include "manager/copy_repair_driver.h"
#include "manager/etcd_store.h"
#include "manager/handover_driver.h"
#include "manager/manager_metrics.h"
#include "manager/readiness_monitor.h"
#include "manager/restore_driver.h"
#include "membership/manager_node.h"
#include "metrics/http_server.h"
#include "metrics/loop_query.h"
#include "metrics/metric_writer.h"
#include "net/listener.h"
#include "os/polling.h"

namespace chainps {
namespace {

/// The heartbeats of a large cluster cost less in batches, and no decision needs them sooner.
constexpr Duration kPollingInterval = 2ms;

HostPort choose_metrics_address(const ManagerOptions& options, const Listener& listener) {
  const HostPort address = HostPort::parse(listener.get_address());
  return options.metrics_port == 0 ? address.add_port_offset(1) : HostPort{address.host, options.metrics_port};
}

}  // namespace

struct ManagerProcess::State {
  State(const ManagerOptions& options, const Credentials& credentials)
      : loop(credentials),
        store(loop, options.cluster, generation),
        node(loop, store,
             {get_manager_settings(options.cluster, options.allows_unsaved_model), options.cluster.managers,
              options.manager_index}),
        catalog(loop, node, options.cluster, generation),
        stop_tokens(loop, options.cluster.etcd_peers.size(), catalog),
        listener(options.listen_address.empty()
                     ? choose_listen_address(options.cluster.managers[options.manager_index]).to_string()
                     : options.listen_address,
                 credentials),
        thread(loop),
        readiness(options.cluster, options.manager_index, std::bind_front(&State::query_status, this),
                  options.on_ready),
        metrics_server(
            Socket::listen_on(choose_metrics_address(options, listener)),
            {{"/metrics", MetricWriter::kContentType, [this] { return format_manager_metrics(query_status()); }},
             {"/ready", "text/plain",
              [this] {
                throw_if_error(readiness.get_readiness());
                return "ready\n";
              }},
             {"/live", "text/plain", [this] { return query_loop(loop, [] { return "live\n"; }); }},
             {"/targets", "application/json", [this] { return format_scrape_targets(query_status()); }}}),
        checkpoints(options.cluster, catalog.get_store(), std::bind_front(&State::query_status, this)),
        handovers(options.cluster, catalog.get_store(), std::bind_front(&State::query_draining_map, this)),
        copy_repairs(options.cluster, catalog.get_store(),
                     [this] { return query_loop(loop, [this] { return node.get_map(); }); }),
        auditor(options.cluster, catalog.get_store(), std::bind_front(&State::query_status, this)),
        restores(
            options.cluster, options.cluster_file, generation, std::bind_front(&State::query_unfinished_restore, this),
            [this](const RestoreStatus& status) { loop.post([this, status] { node.set_restore_status(status); }); }) {
    loop.post([this] { loop.set_polling_interval(kPollingInterval); });
    listener.start({{&loop, &stop_tokens}});
    write_log("manager {} listens on {}", options.manager_index, listener.get_address());
  }

  StatusResponse query_status() {
    return query_loop(loop, [this] { return node.get_status(); });
  }

  std::optional<ClusterMap> query_draining_map() {
    return query_loop(loop, [this] {
      const ClusterMap& map = node.get_map();
      return std::ranges::any_of(map.servers, is_leaving) ? std::optional(map) : std::nullopt;
    });
  }

  std::optional<StatusResponse> query_unfinished_restore() {
    return query_loop(
        loop, [this] { return node.is_restore_unfinished() ? std::optional(node.get_status()) : std::nullopt; });
  }

  /// If etcd was wiped, or has a map that a restore has replaced or the servers have bypassed, stores the current map
  /// that this manager knows. The servers then confirm it, and return their owner numbers and tables.
  void refill_store(EtcdClient& etcd, const std::string& stored_token) {
    const bool is_wiped = stored_token.empty();
    if (!is_wiped && stored_token != generation->get_token()) return;
    const ClusterMap map = query_loop(loop, [this, is_wiped] {
      return is_wiped && node.get_successor_map().version == kNoMapVersion ? node.get_map() : node.get_successor_map();
    });
    if (map.version == kNoMapVersion) return;
    etcd.require_generation(stored_token);
    const StoreResult stored_map = is_wiped ? StoreResult{} : etcd.read_record(kMapKey);
    throw_if_error(stored_map.status);
    const std::string record = mark_map_record(encode_record(map), RecoveryCause::kRollback);
    const StoreResult result = etcd.replace_cluster(stored_map.value, record);
    if (result.status.code == StatusCode::kUnavailable && !result.is_outdated) throw_if_error(result.status);
    if (result.status.is_ok())
      write_log("stored map {} of cluster {:016x}", map.version, to_underlying(map.cluster_id));
  }

  std::shared_ptr<EtcdGeneration> generation = std::make_shared<EtcdGeneration>();
  EventLoop loop;
  EtcdStore store;
  ManagerNode node;
  CatalogService catalog;
  StopTokenHolder stop_tokens;
  Listener listener;
  LoopThread thread;
  ReadinessMonitor readiness;
  HttpServer metrics_server;
  CheckpointScheduler checkpoints;
  HandoverDriver handovers;
  CopyRepairDriver copy_repairs;
  CatalogAuditor auditor;
  RestoreDriver restores;
};

ManagerProcess::ManagerProcess(const ManagerOptions& options) {
  throw_if_error(validate_manager_settings(get_manager_settings(options.cluster)));
  if (options.manager_index >= options.cluster.managers.size()) {
    throw_error(StatusCode::kInvalidArgument, "manager index is {}, but the cluster file lists {} managers",
                options.manager_index, options.cluster.managers.size());
  }
  state_ = std::make_unique<State>(options, options.cluster.read_credentials());
  restore_watcher_ =
      start_polling_thread("watch for a restore", [this, options, etcd = std::make_shared<EtcdClient>(options.cluster)](
                                                      const auto&) { follow_generation(options, *etcd); });
}

void ManagerProcess::follow_generation(const ManagerOptions& options, EtcdClient& etcd) {
  const std::optional<std::string> own_token = state_ ? state_->generation->get_token() : std::nullopt;
  etcd.accept_any_generation();
  const StoreResult token = etcd.read_record(kEtcdGenerationKey);
  throw_if_error(token.status);
  if (own_token) state_->refill_store(etcd, token.value);
  if (own_token && *own_token != token.value) {
    write_log("etcd's records have been replaced, so this manager starts again");
    state_.reset();
  }
  if (!state_) state_ = std::make_unique<State>(options, options.cluster.read_credentials());
}

ManagerProcess::~ManagerProcess() = default;

}  // namespace chainps
