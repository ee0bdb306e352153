#pragma once

#include "checkpoint/range_reader.h"
#include "session/request_group.h"
#include "session/router.h"

namespace chainps {

/// The owner of restored sessions. Workers must receive higher numbers.
inline constexpr OwnerNumber kRestoreOwner = 1;

/// One thread's connections to a cluster that a restore fills, with a bounded window of requests. The methods block,
/// and throw Error.
class CheckpointLoader {
 public:
  /// Runs the transport until `condition` holds, or throws.
  using LoopRunner = std::function<void(const ManagerCaller& managers, const std::function<bool()>& condition)>;

  CheckpointLoader(Transport& transport, const std::vector<std::string>& manager_addresses, const ClusterMap& map,
                   LoopRunner run_loop);

  /// Runs a recovery whose outcome is known for each named worker, on its home range only unless the worker was active.
  /// The records on the other ranges keep it from counting as closed.
  void load_sessions(const Manifest& manifest);
  void load_records(const TableRecord& table, ImportLayout layout, std::span<const std::byte> records);
  /// Returns once every chain has acknowledged all that was loaded.
  void flush_requests();

 private:
  static constexpr size_t kBatchBytes = 255 * kKiB;
  static constexpr size_t kBatchWindowCount = 16;
  static constexpr size_t kSessionWindowCount = 8192;

  struct Batch {
    TableId table{};
    ImportLayout layout{};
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

  void send_batch(size_t range_index);
  void send_request(Buffer request, size_t max_pending_count);
  void wait_until(const std::function<bool()>& condition);

  const ClusterMap& map_;
  LoopRunner run_loop_;
  ManagerCaller managers_;
  Router router_;
  Window window_{router_};
  std::vector<Batch> batches_;  // By range index.
};

}  // namespace chainps
