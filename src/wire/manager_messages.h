#pragma once

#include <cstdint>
#include <vector>

#include "ring/cluster_map.h"
#include "wire/registry.h"
#include "wire/request.h"

// Calls from a client to any manager, encoded by wire/codec.h. No hello precedes them, and all may be repeated.
// Each request starts with `call_id`, and each response with `call_id` and `status`.
// After kUnavailable the client tries another manager.
namespace chainps {

struct OpenSessionRequest {
  static constexpr FrameType kType = FrameType::kOpenSessionRequest;
  uint64_t call_id = 0;
  bool creates_records = false;  // The manager also creates the records of the anonymous worker with the new number.
};

struct OpenSessionResponse {
  static constexpr FrameType kType = FrameType::kOpenSessionResponse;
  uint64_t call_id = 0;
  Status status;          // kUnavailable until the map has ranges.
  OwnerNumber owner = 0;  // Higher than any number that any manager returned before the request was sent.
  ClusterMap map;
};

enum class TableAction : uint32_t { kCreate, kGet, kList, kDrop, kAlter };

/// A copy of a request may run at any time after its call has ended, so each change names the state that it applies to.
struct TableRequest {
  static constexpr FrameType kType = FrameType::kTableRequest;
  uint64_t call_id = 0;
  TableAction action{};
  TableSpec spec;   // kGet and kDrop use only the name, and kAlter the name and the TableSettings.
  TableId table{};  // For kDrop and kAlter, from an earlier kGet.
  /// For kCreate, from an earlier kGet. If the name has had more drops by now, nothing is created, and the response is
  /// about the last table of that name.
  uint64_t drop_count = 0;
  ClusterId cluster_id{};  // Unless it is 0, another cluster refuses the request. A restore keeps the table ids.
  uint64_t restore_generation = 0;  // Of that cluster.
  /// For kAlter, from an earlier response. A table with another version stays as it is. The response has the table.
  DefinitionVersion version = 0;
};

struct TableResponse {
  static constexpr FrameType kType = FrameType::kTableResponse;
  uint64_t call_id = 0;
  Status status;
  std::vector<TableRecord> tables;
  uint64_t drop_count = 0;  // Of the tables with the requested name.
};

/// One manager's view of a server that it or another manager believes to have crashed.
struct CrashVote {
  ServerId server{};
  bool has_evidence = false;  // Such a vote asks for the votes of the other managers.
  bool is_heard = false;      // By the manager, or by a server that it hears.
};

/// The registry that a server has stored, according to its latest heartbeat.
struct StoredRegistryReport {
  ServerId server{};
  ClusterId cluster_id{};
  RegistryVersion version;
};

/// Not a call: each manager sends this to the others every kHeartbeatInterval unless all its lists are empty.
struct SuspectList {
  static constexpr FrameType kType = FrameType::kSuspectList;
  uint32_t manager_index = 0;
  std::vector<ServerId> suspects;  // The servers that it has not heard for the failure timeout.
  std::vector<CrashVote> crash_votes;
  std::vector<StoredRegistryReport> registries;  // Of the servers that it hears, and another manager suspects.
};

}  // namespace chainps
