#include "server/server_process.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <future>

#include "base/check.h"
#include "base/error.h"
#include "base/log.h"
#include "checkpoint/service.h"
#include "checkpoint_tools/share_worker.h"
#include "metrics/http_server.h"
#include "metrics/loop_query.h"
#include "metrics/metric_writer.h"
#include "net/address.h"
#include "net/listener.h"
#include "net/threaded_file_system.h"
#include "os/polling.h"
#include "os/random_id.h"
#include "os/resources.h"
#include "server/background_save.h"
#include "server/capacity.h"
#include "server/data_directory_lock.h"
#include "server/page_pool.h"
#include "server/readiness.h"
#include "server/server_metrics.h"
#include "storage/object_file_system.h"

namespace chainps {
namespace {

size_t choose_memory_limit(const ServerOptions& options) {
  if (options.memory_limit_bytes > 0) return options.memory_limit_bytes;
  return get_default_memory_limit();
}

ServerOptions apply_default_addresses(ServerOptions options) {
  constexpr uint16_t kDefaultPort = 7110;
  if (!options.listen_address.empty()) return options;
  utsname system{};
  uname(&system);
  std::string& address = options.advertised_address;
  address = HostPort::parse(address.empty() ? system.nodename : address, kDefaultPort).to_string();
  options.listen_address = choose_listen_address(address).to_string();
  return options;
}

ServerInfo describe_server(const ServerOptions& options, const Listener& listener, const Socket& metrics_socket) {
  const std::string address = options.advertised_address.empty() ? listener.get_address() : options.advertised_address;
  const std::string host = HostPort::parse(address).host;
  if (host == "0.0.0.0" || host == "::") {
    throw_error(StatusCode::kInvalidArgument, "advertised address '{}' is a wildcard; give one that peers can reach",
                address);
  }
  return {.id = ServerId{generate_random_id()},
          .name = options.name.empty() ? address : options.name,
          .address = address,
          .metrics_address = HostPort{host, metrics_socket.get_local_address().port}.to_string(),
          .failure_domain = options.failure_domain.empty() ? host : options.failure_domain,
          .pid = static_cast<uint32_t>(getpid()),
          .thread_count = options.thread_count > 0 ? options.thread_count : get_default_thread_count(1),
          .starts_as_spare = options.is_spare};
}

std::filesystem::path choose_data_directory(const ServerOptions& options, std::string name) {
  if (!options.data_directory.empty()) return options.data_directory;
  std::ranges::replace(name, '/', '_');
  if (name.starts_with('.')) name.front() = '_';
  return options.cluster.servers_directory / name;
}

/// Returns the size of each of a server thread's two file pools. A running job holds a descriptor, so all pools
/// together may use two thirds of the reserved ones.
size_t choose_file_thread_count(const ServerInfo& server) {
  const size_t reserved_count = get_reserved_descriptor_count(getdtablesize());
  return std::clamp<size_t>(reserved_count / 3 / server.thread_count, 2, FileJobPool::kMaxThreadCount);
}

/// Thread 0 keeps the directories of the server's manual checkpoints in a file of the data directory.
CheckpointContext add_directory_list(CheckpointContext context, uint32_t thread_index,
                                     const DataDirectoryLock& directory, FileSystem& data_files) {
  static constexpr const char* kFileName = "checkpoint-paths";
  if (thread_index != 0) return context;
  if (const auto stored = directory.get_directory(); stored->has_file(kFileName)) {
    context.manual_directories = decode_value<std::vector<std::string>>(stored->read_file(kFileName).get_bytes())
                                     .value_or(std::vector<std::string>{});
  }
  context.store_manual_directories = [&data_files](const std::vector<std::string>& directories) {
    Buffer content = Buffer::allocate(get_encoded_size(directories));
    encode_value(directories, content.data());
    data_files.replace_file(kFileName, std::move(content), [](const Status& status) {
      if (!status.is_ok()) write_warning("cannot store the paths of the checkpoints: {}", status.message);
    });
  };
  return context;
}

struct ServerThread {
  static constexpr size_t kMaxUploadCount = 8;

  ServerThread(const Credentials& credentials, MemorySource& memory, const DataDirectoryLock& directory,
               const SpaceReservation& reservation, const ServerNodeOptions& options)
      : loop(credentials),
        data_files(loop, choose_file_thread_count(options.info),
                   std::bind_front(&DataDirectoryLock::get_directory, &directory), &reservation),
        node(loop, memory, data_files, options),
        checkpoint_disk(loop, choose_file_thread_count(options.info), {}, &reservation),
        checkpoint_files(loop, checkpoint_disk, std::min(choose_file_thread_count(options.info), kMaxUploadCount)),
        checkpoints(add_directory_list({options.info, loop, checkpoint_files, node}, options.thread_index, directory,
                                       data_files)) {}

  /// Returns once `task` has run on the thread.
  void run_task(const std::function<void()>& task) {
    const auto shared_task = std::make_shared<std::packaged_task<void()>>(task);
    const std::future<void> completion = shared_task->get_future();
    loop.post([shared_task] { (*shared_task)(); });
    completion.wait();
  }

  EventLoop loop;
  ThreadedFileSystem data_files;
  ServerNode node;
  ThreadedFileSystem checkpoint_disk;
  ObjectFileSystem checkpoint_files;
  CheckpointService checkpoints;
  std::optional<LoopThread> thread;
};

}  // namespace

class ServerProcess::State {
 public:
  State(const ServerOptions& options, const Credentials& credentials)
      : memory_(choose_memory_limit(options)), listener_(options.listen_address, credentials) {
    Socket metrics_socket = Socket::listen_on({HostPort::parse(options.listen_address).host, options.metrics_port});
    ServerInfo info = describe_server(options, listener_, metrics_socket);
    const std::filesystem::path data_directory = choose_data_directory(options, info.name);
    directory_.emplace(data_directory, options.cluster.durability, info.id);
    info.directory_id = directory_->get_directory_id();
    info.durability = options.cluster.durability;
    info.protocol_version = kProtocolVersion;
    info.release = get_release_name();
#ifdef CHAINPS_TEST_HOOKS
    static_assert(get_stored_field_count<ServerInfo>(kProtocolVersion - 1) + 1 == boost::pfr::tuple_size_v<ServerInfo>,
                  "kEarlierFieldCounts must leave only added_field to the next version");
    info.added_field = "value of the added field";
#endif
    directory_->get_options().add_predecessors(info);
    capacity_.emplace(options.capacity, options.cluster, *directory_, memory_);
    info.file_system_id = capacity_->get_file_system_id();
    capacity_->update_limits({count_file_system_servers(directory_->get_configuration().map, info)});
    id_ = info.id;
    info_ = info;
    share_worker_.emplace(options.cluster, info.thread_count);
    successor_options_ = options;
    successor_options_.listen_address = listener_.get_address();
    successor_options_.metrics_port = metrics_socket.get_local_address().port;
    std::vector<Listener::Target> targets;
    const auto load_board = std::make_shared<LoadBoard>();
    for (uint32_t index = 0; index < info.thread_count; ++index) {
      ServerThread& thread =
          threads_.emplace_back(credentials, memory_, *directory_, capacity_->get_reservation(),
                                ServerNodeOptions{info,
                                                  index,
                                                  options.cluster.managers,
                                                  {},
                                                  directory_->get_options(),
                                                  directory_->get_configuration(),
                                                  options.on_stop_request,
                                                  std::bind_front(&State::post_batch, this),
                                                  [this] { is_replaced_ = true; },
                                                  options.min_restore_generation,
                                                  options.capacity.saves_replicas,
                                                  std::bind_front(&State::answer_restore_call, this, index),
                                                  load_board});
      targets.push_back({&thread.loop, &thread.node});
    }
    // Invariant: no thread runs before all of `threads_` exist, because a running thread may post to any other.
    for (ServerThread& thread : threads_) thread.thread.emplace(thread.loop);
    listener_.start(std::move(targets), id_);
    metrics_server_.emplace(
        std::move(metrics_socket),
        std::vector<HttpPage>{{"/metrics", MetricWriter::kContentType, [this] { return render_metrics(); }},
                              {"/ready", "text/plain", [this] { return render_readiness(); }},
                              {"/live", "text/plain", [this] { return render_liveness(); }}});
    if (info.durability == Durability::kMemory && options.capacity.grace_period > 0s) {
      background_save_.emplace(info, options.capacity.grace_period, [this](const BackgroundSave::NodeTask& task) {
        for (ServerThread& thread : threads_) thread.run_task([&] { task(thread.node); });
      });
    }
    if (saves_replicas())
      capacity_thread_ =
          start_polling_thread("measure the disk", [this](const std::stop_token&) { update_capacity(); });
    write_log("server '{}' (id {:016x}) listens on {}", info.name, to_underlying(info.id), listener_.get_address());
  }

  ~State() {
    capacity_thread_ = {};
    for (ServerThread& thread : threads_) thread.thread.reset();  // A running thread may post to any other.
  }

  [[nodiscard]] ServerId get_id() const { return id_; }
  [[nodiscard]] const std::string& get_data_directory() const { return directory_->get_options().path; }

  bool lacks_drain_targets() {
    bool lacks_targets = false;
    threads_.front().run_task([&] {
      const ClusterMap& map = threads_.front().node.get_map();
      const bool is_draining = map.is_available(id_) && map.find_server(id_)->is_drain_requested;
      const auto is_target = [&](const ServerRecord& record) {
        // The managers let an accepted drain wait for a server that may only be paused.
        const bool is_awaited = is_draining && may_return_to_service(record);
        return record.info.id != id_ &&
               (is_awaited || (record.is_available() && record.state != ServerState::kDraining));
      };
      lacks_targets = map.is_available(id_) && std::ranges::count_if(map.servers, is_target) < map.replica_count;
    });
    return lacks_targets;
  }

  [[nodiscard]] size_t get_allocated_bytes() const { return memory_.get_allocated_bytes(); }

  [[nodiscard]] bool saves_replicas() const { return successor_options_.capacity.saves_replicas; }

  bool advance_early_save() {
    capacity_->begin_save();
    EarlySaveProgress total;
    for (ServerThread& thread : threads_) {
      thread.run_task([&] {
        const EarlySaveProgress progress = thread.node.advance_early_save(early_save_rank_);
        total = {std::min(total.unfinished_rank, progress.unfinished_rank), total.is_current && progress.is_current};
      });
    }
    early_save_rank_ = std::min(total.unfinished_rank, early_save_rank_ + 1);
    return total.is_current;
  }

  StopProgress advance_stop() {
    StopProgress progress;
    SaveProgress save;
    capacity_->begin_save();
    save.may_write_marker = prepare_save();
    for (ServerThread& thread : threads_) {
      thread.run_task([&] {
        const OrderlyStop& stop = thread.node.begin_stop();
        stop.add_progress(save);
        progress.holds_data = progress.holds_data || stop.holds_data();
        progress.has_write_error = progress.has_write_error || !stop.build_notice().write_error.empty();
        progress.map_version = std::max(progress.map_version, thread.node.get_map().version);
      });
    }
    for (ServerThread& thread : threads_) thread.run_task([&] { thread.node.begin_stop().permit_writes(save); });
    threads_.front().run_task([&] {
      OrderlyStop& stop = threads_.front().node.begin_stop();
      stop.write_marker(save);
      progress.is_stopped = stop.build_notice().phase == StopPhase::kStopped;
    });
    return progress;
  }

  [[nodiscard]] Status check_files() const {
    if (directory_->get_directory()->has_all_files()) return {};
    return make_status(StatusCode::kDataLoss, "the files in data directory {:?} have been deleted",
                       get_data_directory());
  }

  std::optional<ServerOptions> get_successor_options() {
    if (!is_replaced_) return std::nullopt;
    ClusterMap map;  // A thread that has adopted no map may adopt that of the new cluster at any time.
    for (ServerThread& thread : threads_) {
      thread.run_task([&] {
        const ClusterMap& own_map = thread.node.get_map();
        const bool is_older = own_map.origin.restore_generation < map.origin.restore_generation;
        if (own_map.version != kNoMapVersion && (map.version == kNoMapVersion || is_older)) map = own_map;
      });
    }
    ServerOptions options = successor_options_;
    options.is_spare = is_spare_after_restore(map, info_);
    options.min_restore_generation = map.origin.restore_generation + 1;
    return options;
  }

  std::string render_readiness() {
    throw_if_error(query_loop(threads_.front().loop, [&node = threads_.front().node, id = id_] {
      if (node.is_stopping()) return Status{StatusCode::kUnavailable, "the server is stopping"};
      return check_server_readiness(node.get_map(), id);
    }));
    return "ready\n";
  }

 private:
  void update_capacity() {
    DiskDemand total;
    for (ServerThread& thread : threads_) {
      thread.run_task([&] { total.add_thread(measure_disk_demand(thread.node, info_)); });
    }
    const uint64_t missing_bytes = capacity_->update_limits(total);
    ServerThread& thread = threads_.front();
    thread.run_task([&] { thread.node.set_missing_save_bytes(missing_bytes); });
    if (!background_save_ || capacity_->is_saving()) return;
    const uint64_t late_bytes = background_save_->update_snapshots(*directory_->get_directory(), total.server_count);
    thread.run_task([&] { thread.node.set_late_save_bytes(late_bytes); });
  }

  /// Ends all roles, and moves the save if the data directory has changed. Returns false while no directory can take
  /// it.
  bool prepare_save() {
    for (ServerThread& thread : threads_) thread.run_task([&] { thread.node.begin_stop(); });
    try {
      if (!directory_->prepare_save()) return true;
    } catch (const Error& error) {
      threads_.front().run_task(
          [&] { threads_.front().node.record_write_error({StatusCode::kIoError, error.what()}); });
      return false;
    }
    for (ServerThread& thread : threads_) thread.run_task([&] { thread.node.restart_save(); });
    return true;
  }

  Buffer answer_restore_call(uint32_t thread_index, const Buffer& frame, const ClusterMap& map) {
    const std::optional<ShareRequest> request = thread_index == 0 ? decode_message<ShareRequest>(frame) : std::nullopt;
    return request ? encode_message(share_worker_->answer_request(*request, map)) : Buffer{};
  }

  void post_batch(uint32_t thread_index, FrameBatch batch) {
    CHAINPS_CHECK(threads_.size() == info_.thread_count);
    ServerThread& thread = threads_[thread_index];
    thread.loop.post([&thread, batch = std::move(batch)] { thread.node.handle_sibling_frames(batch); });
  }

  std::string render_liveness() {
    for (ServerThread& thread : threads_) query_loop(thread.loop, [] {});
    return "live\n";
  }

  std::string render_metrics() {
    const std::scoped_lock lock(metrics_mutex_);  // DiscardCounters needs the samples in their order.
    std::vector<ServerThreadSample> samples;
    samples.reserve(threads_.size());
    for (ServerThread& thread : threads_) {
      ServerThreadSample& sample =
          samples.emplace_back(query_loop(thread.loop, [&node = thread.node] { return start_thread_sample(node); }));
      while (!sample.is_complete()) {
        // The task owns the sample, because it may still run after a timeout.
        sample = query_loop(thread.loop, [&node = thread.node, sample = std::move(sample)]() mutable {
          extend_thread_sample(node, sample);
          return std::move(sample);
        });
      }
      discard_counters_[sample.heartbeat.thread_index].convert_sample(sample);
    }
    return format_server_metrics(std::move(samples), capacity_->get_save_bytes(),
                                 successor_options_.shows_training_metrics);
  }

  std::mutex metrics_mutex_;
  std::map<uint32_t, DiscardCounters> discard_counters_;  // By thread index.
  ServerId id_{};
  ServerInfo info_;
  ServerOptions successor_options_;  // With the ports that this one has bound.
  std::atomic<bool> is_replaced_ = false;
  uint32_t early_save_rank_ = 0;
  std::optional<ShareWorker> share_worker_;
  PagePool memory_;
  std::optional<DataDirectoryLock> directory_;
  std::optional<Capacity> capacity_;
  std::optional<BackgroundSave> background_save_;  // Only for `capacity_thread_`.
  std::deque<ServerThread> threads_;
  Listener listener_;
  std::optional<HttpServer> metrics_server_;
  std::jthread capacity_thread_;
};

ServerProcess::ServerProcess(const ServerOptions& options) {
  state_ = std::make_unique<State>(apply_default_addresses(options), options.cluster.read_credentials());
}

ServerProcess::~ServerProcess() = default;

bool ServerProcess::is_ready() const try {
  state_->render_readiness();
  return true;
} catch (const Error&) {
  return false;
}

ServerId ServerProcess::get_id() const { return state_->get_id(); }

const std::string& ServerProcess::get_data_directory() const { return state_->get_data_directory(); }

bool ServerProcess::lacks_drain_targets() const { return state_->lacks_drain_targets(); }

Status ServerProcess::check_files() const { return state_->check_files(); }

size_t ServerProcess::get_allocated_bytes() const { return state_->get_allocated_bytes(); }

bool ServerProcess::saves_replicas() const { return state_->saves_replicas(); }

bool ServerProcess::advance_early_save() { return !saves_replicas() || state_->advance_early_save(); }

std::optional<ServerOptions> ServerProcess::get_successor_options() const { return state_->get_successor_options(); }

StopProgress ServerProcess::advance_stop() { return saves_replicas() ? state_->advance_stop() : StopProgress{}; }

}  // namespace chainps
