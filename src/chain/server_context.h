#pragma once

#include <memory>

#include "chain/apply_scheduler.h"
#include "chain/client_registry.h"
#include "chain/gateway.h"
#include "chain/link_set.h"
#include "chain/memory_account.h"
#include "disk/replica_writer.h"
#include "range/range_log.h"
#include "wire/registry.h"

namespace chainps {

/// What a thread knows about the memory of the members that follow it in any chain. See MemoryAdmission.
struct DownstreamMemory {
  boost::unordered_flat_map<ServerId, MemoryUsage> usages;  // The latest reports.
  size_t unacknowledged_bytes = 0;  // The growth that the thread has admitted, and that the reports may lack.
};

/// The kStreamBegin messages that a thread has encoded in one loop iteration.
struct StreamStarts {
  TimePoint iteration_time;
  size_t byte_count = 0;
};

/// The pushes that a thread's heads have failed for lack of memory.
struct MemoryRefusals {
  /// A refusal counts as current for this long, which spans the pauses of a worker that retries.
  static constexpr Duration kReportDuration = 10s;

  uint64_t count = 0;
  ServerId last_full_server{};
  TimePoint last_time;

  [[nodiscard]] ServerId find_full_server(TimePoint now) const {
    return count > 0 && now < last_time + kReportDuration ? last_full_server : ServerId{};
  }
};

/// The parts of a server thread that its replicas share.
struct ServerContext {
  ServerId id;
  uint32_t thread_index;
  const ServerLimits& limits;
  const ClusterMap& map;
  Transport& transport;
  MemorySource& memory;
  const MemoryAccount& account;
  LinkSet& links;
  ClientRegistry& clients;
  Gateway& gateway;
  Timer& report_timer;  // Sends a heartbeat. Fire it when the managers wait for a new phase.
  DataDirectory& directory;
  /// The latest map that is durable in `directory`.
  MapVersion stored_map_version{};
  /// The latest adopted map in which a rebuild may need synced files of this server.
  MapVersion synced_map_version{};
  /// Of the latest ClockGrant.
  TimePoint clock_grant_end{};
  /// Of all joiner logs in memory.
  mutable size_t joiner_log_bytes = 0;
  /// Of all replay logs.
  mutable size_t replay_log_bytes = 0;
  mutable RepairTraffic repair_traffic{};
  mutable DownstreamMemory downstream_memory{};
  mutable MemoryRefusals memory_refusals{};
  mutable StreamStarts stream_starts{};
  mutable ApplyScheduler apply_scheduler{transport, limits.apply_step_row_count};
  /// The drops that rebuilt ranges have recorded, until they are sent to a manager.
  mutable Registry rebuilt_drops{};
  DiskContext disk{.transport = transport,
                   .memory = memory,
                   .directory = directory,
                   .snapshot_step_bytes = limits.snapshot_step_bytes,
                   .compaction_slack_bytes = limits.compaction_slack_bytes};

  [[nodiscard]] bool is_durable() const { return map.durability == Durability::kDisk; }
  [[nodiscard]] bool exceeds_replay_log_budget() const {
    return replay_log_bytes > account.get_replay_log_budget(joiner_log_bytes);
  }
  /// Whether the stored map may rely on synced files. Their removal is not durable, so they may outlast a crash.
  [[nodiscard]] bool is_stored_map_synced() const {
    return stored_map_version != kNoMapVersion && stored_map_version <= synced_map_version;
  }

  /// With durability = "disk", starts to keep the complete replica `log` on disk, unless it is kept already.
  void attach_persistence(RangeLog& log, const Arc& arc) const {
    if (is_durable() && log.get_persistence() == nullptr)
      log.set_persistence(std::make_unique<ReplicaWriter>(disk, arc, log));
  }

  [[nodiscard]] std::shared_ptr<Link> acquire_link(const RangeConfig& range, ServerId peer,
                                                   LinkDirection direction) const {
    const ServerInfo& info = map.find_server(peer)->info;
    return links.acquire_link(info, range.get_thread_index(info), direction);
  }
};

}  // namespace chainps
