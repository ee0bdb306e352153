#include "manager/catalog_auditor.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/containers.h"
#include "base/error.h"
#include "checkpoint_tools/file_client.h"
#include "os/location.h"
#include "os/polling.h"

namespace chainps {
namespace {

constexpr Duration kAuditPollInterval = 1s;
constexpr Duration kAuditInterval = 4s;
constexpr Duration kAuditIntervalPerServer = 100ms;
/// An object store charges for each listing.
constexpr Duration kObjectAuditInterval = 60s;
constexpr Duration kAuditTimeout = 3s;
constexpr size_t kMaxAuditedCheckpointCount = 20;

/// What the servers have of one checkpoint's own files.
struct FileSurvey {
  bool is_incomplete = false;               // False if that is unknown.
  std::vector<std::string> absent_holders;  // They may have the other files.
  bool is_lost = false;                     // Incomplete, and the map awaits none of them.
};

FileSurvey survey_files(EventLoop& loop, const ClusterFile& cluster, const CatalogEntry& entry,
                        const StatusResponse& status, const std::stop_token& stop_token) {
  // Only the machine of a restore's command may have seen that path.
  if (entry.origin == CheckpointOrigin::kRestored && !is_object_location(entry.directory)) return {};
  std::vector<std::string> names;
  std::vector<std::string> answering_servers;
  const std::vector<ServerInfo> servers = status.list_reachable_servers();
  for (const bool is_first_round : {true, false}) {
    std::vector<FileCall> calls;
    for (const ServerInfo& server : servers) {
      const bool is_likely =
          entry.holders.empty() ? &server == servers.data() : contains_value(entry.holders, server.name);
      if (is_likely == is_first_round) calls.push_back({server, encode_message(ListFilesRequest{entry.directory})});
    }
    run_file_calls(loop, calls, kAuditTimeout, stop_token);
    for (const FileCall& call : calls) {
      if (call.response.status.is_ok()) answering_servers.push_back(call.server.name);
      names.insert(names.end(), call.response.names.begin(), call.response.names.end());
    }
    if (entry.is_complete(names)) return {};
  }
  if (answering_servers.empty()) return {};
  FileSurvey survey{.is_incomplete = true};
  const auto is_absent = [&](const std::string& name) { return !contains_value(answering_servers, name); };
  std::ranges::copy_if(entry.holders, std::back_inserter(survey.absent_holders), is_absent);
  const bool has_unknown_holders = entry.holders.empty() && !cluster.is_shared_location(entry.directory);
  survey.is_lost = std::ranges::none_of(status.map.servers, [&](const ServerRecord& server) {
    return (has_unknown_holders || contains_value(entry.holders, server.info.name)) && is_absent(server.info.name) &&
           !status.map.is_removed(server.info.id);
  });
  return survey;
}

}  // namespace

CatalogAuditor::CatalogAuditor(ClusterFile cluster, CatalogStore& store, StatusQuery query_status)
    : cluster_(std::move(cluster)), store_(store), query_status_(std::move(query_status)) {
  thread_ = start_polling_thread("compare the catalog with the files",
                                 std::bind_front(&CatalogAuditor::audit_catalog, this), kAuditPollInterval);
}

void CatalogAuditor::audit_catalog(const std::stop_token& stop_token) try {
  const StatusResponse status = query_status_();
  if (status.map.ranges.empty()) return;
  const CheckpointCatalog catalog = store_.get_last_catalog();
  if (catalog.find_latest() != nullptr) {
    const std::vector<ServerInfo> servers = status.list_reachable_servers();
    if (std::exchange(latest_directory_, catalog.latest_directory) != catalog.latest_directory) {
      audited_servers_ = servers;  // Its save has just checked its files.
      audit_time_ = TimePoint::clock::now();
    }
    Duration interval =
        servers == audited_servers_ ? kAuditInterval + std::ssize(servers) * kAuditIntervalPerServer : 0s;
    // With a lost range, the status advises a restore.
    if (is_object_location(catalog.latest_directory) && std::ranges::none_of(status.map.ranges, &RangeConfig::is_lost))
      interval = kObjectAuditInterval;
    if (TimePoint::clock::now() >= audit_time_ + interval) {
      store_.report_audit(audit_latest_checkpoint(catalog, status, stop_token));
      audited_servers_ = servers;
      audit_time_ = TimePoint::clock::now();
    }
  }
  refill_catalog(status, stop_token);
} catch (const Error& error) {
  if (error.get_code() != StatusCode::kCancelled) throw;
}

void CatalogAuditor::refill_catalog(const StatusResponse& status, const std::stop_token& stop_token) {
  // A restore decides which checkpoint is the latest.
  if (!status.store_status.is_ok() || status.restore) return;
  Status failure;
  for (const ServerInfo& server : status.list_reachable_servers()) {
    try {
      refiller_.refill_from_server(status.map, server, stop_token);
    } catch (const Error& error) {
      if (stop_token.stop_requested()) return;
      failure = error.get_status();
    }
  }
  throw_if_error(failure);
}

// Invariant: a checkpoint is passed over only if its files are lost, not while a holder restarts. The advice to
// restore an earlier one would discard more pushes.
CheckpointAudit CatalogAuditor::audit_latest_checkpoint(const CheckpointCatalog& catalog, const StatusResponse& status,
                                                        const std::stop_token& stop_token) const {
  const CatalogEntry& latest = *catalog.find_latest();
  std::vector candidates{&latest};
  for (const CatalogEntry& entry : catalog.checkpoints | std::views::reverse) {
    if (&entry != &latest && entry.is_saved() && !entry.is_undone) candidates.push_back(&entry);
  }
  std::ranges::stable_sort(candidates | std::views::drop(1), std::greater(), &CatalogEntry::unix_time_s);
  CheckpointAudit audit{.latest = {latest.id, latest.directory}};
  EventLoop loop(cluster_.read_credentials());
  for (const CatalogEntry* candidate : candidates | std::views::take(kMaxAuditedCheckpointCount)) {
    FileSurvey survey;
    for (const CatalogEntry* member : catalog.list_chain(*candidate)) {
      if (member->is_saved()) survey = survey_files(loop, cluster_, *member, status, stop_token);
      if (!survey.is_incomplete) continue;
      if (!audit.warning.empty()) break;
      audit.warning = fmt::format("checkpoint {:?} cannot be restored, because files in {:?} are missing",
                                  candidate->directory, member->directory);
      if (!survey.absent_holders.empty())
        audit.warning += fmt::format("; servers [{}] may have them", fmt::join(survey.absent_holders, ", "));
      break;
    }
    if (survey.is_lost) continue;
    audit.restorable_directory = candidate->directory;
    break;
  }
  return audit;
}

}  // namespace chainps
