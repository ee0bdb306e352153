#include "checkpoint_tools/load.h"

#include "client/blocking_calls.h"
#include "session/session_compaction.h"
#include "wire/row_records.h"

namespace chainps {
namespace {

/// One thread's connections to the cluster, with a bounded window of requests.
class Loader {
 public:
  Loader(const ClusterFile& cluster, const ClusterMap& map, Duration timeout)
      : map_(map),
        timeout_(timeout),
        loop_(cluster.read_credentials()),
        managers_(loop_, cluster.managers, [this](const ClusterMap& new_map) { router_.update_map(new_map); }),
        router_(loop_, map,
                {.managers = &managers_, .handle_failure = [this](const Status& status) { window_.status = status; }}),
        batches_(map.ranges.size()) {}

  /// Runs a recovery whose outcome is known for each named worker, on its home range only unless the worker was active.
  /// The records on the other ranges keep it from counting as closed.
  void load_sessions(const Manifest& manifest) {
    std::vector<WorkerCommit> sessions = manifest.cut;
    const auto get_arc = [&](WorkerId worker) {
      return std::ranges::binary_search(manifest.active_workers, worker) ? RequestHeader{}.arc : get_home_arc(worker);
    };
    std::erase_if(sessions, [](const WorkerCommit& session) { return is_anonymous(session.worker); });
    const Ballot ballot{.round = 1};
    for (const auto& [worker, commit] : sessions) {
      const RequestHeader header{
          .operation = Operation::kFence, .arc = get_arc(worker), .worker = worker, .ballot = ballot};
      send_request(encode_frame(header, FenceRequest{kRestoreOwner}), kSessionWindowCount);
    }
    flush_requests();
    for (const auto& [worker, commit] : sessions) {
      const RequestHeader header{.operation = Operation::kResolve,
                                 .arc = get_arc(worker),
                                 .worker = worker,
                                 .ballot = ballot,
                                 .commit = commit};
      send_request(make_request(header), kSessionWindowCount);
    }
    flush_requests();
  }

  void load_records(const TableRecord& table, std::span<const std::byte> records) {
    router_.add_table(table);
    for_each_record(get_record_bytes(table.spec), records, [&](uint64_t id, std::span<const std::byte> record) {
      const size_t range_index = map_.find_range_index(get_ring_position(table.id, id));
      Batch& batch = batches_[range_index];
      if (batch.table != table.id || batch.used_bytes + record.size() > batch.storage.size()) {
        send_batch(range_index);
        batch = {table.id, record.size(), Buffer::allocate(std::max(kBatchBytes, record.size()))};
      }
      std::ranges::copy(record, batch.storage.data() + batch.used_bytes);
      batch.used_bytes += record.size();
    });
  }

  /// Returns once every chain has acknowledged all that was loaded.
  void flush_requests() {
    for (size_t range_index = 0; range_index < batches_.size(); ++range_index) send_batch(range_index);
    wait_until([this] { return !window_.has_pending_requests(); });
  }

 private:
  static constexpr size_t kBatchBytes = 255 * kKiB;
  static constexpr size_t kBatchWindowCount = 16;
  static constexpr size_t kSessionWindowCount = 8192;

  struct Batch {
    TableId table{};
    size_t record_bytes = 0;
    Buffer storage;
    size_t used_bytes = 0;
  };

  struct Window final : RequestGroup {
    using RequestGroup::RequestGroup;

    void handle_reply(const Reply& reply) override {
      if (status.is_ok()) status = reply.status;
    }

    Status status;
  };

  void send_batch(size_t range_index) {
    const Batch batch = std::exchange(batches_[range_index], {});
    if (batch.used_bytes == 0) return;
    send_request(build_import_request({.arc = map_.ranges[range_index].arc}, batch.table, batch.record_bytes,
                                      batch.storage.get_bytes().first(batch.used_bytes)),
                 kBatchWindowCount);
  }

  void send_request(Buffer request, size_t max_pending_count) {
    window_.send_request(std::move(request));
    loop_.run_iteration(0s);
    wait_until([&] { return window_.get_pending_count() < max_pending_count; });
  }

  void wait_until(const std::function<bool()>& condition) {
    run_loop_until(loop_, managers_, timeout_, [&] { return !window_.status.is_ok() || condition(); });
    throw_if_error(window_.status);
  }

  const ClusterMap& map_;
  Duration timeout_;
  EventLoop loop_;
  ManagerCaller managers_;
  Router router_;
  Window window_{router_};
  std::vector<Batch> batches_;  // By range index.
};

}  // namespace

void load_checkpoint(const ClusterFile& cluster, const ClusterMap& map, const CheckpointDirectory& checkpoint,
                     Duration timeout) {
  checkpoint.process_ranges([&](const auto& take_index) {
    Loader loader(cluster, map, timeout);
    while (const auto index = take_index()) {
      checkpoint.open_range(*index).read_rows(std::bind_front(&Loader::load_records, &loader));
      loader.flush_requests();
    }
  });
  Loader(cluster, map, timeout).load_sessions(checkpoint.get_manifest());
}

}  // namespace chainps
