#include "node/file_survey.h"

#include <algorithm>

#include "base/check.h"
#include "base/log.h"

namespace chainps {
namespace {
/// Unless they are down or recover the map, the managers register a new server within this time.
constexpr Duration kRegistrationTimeout = 250ms;
}  // namespace

FileSurvey::FileSurvey(const ServerContext& server)
    : server_(server),
      timer_(server.transport, [this] { read_next_replica(); }),
      registration_timer_(server.transport, [this] {
        is_registration_overdue_ = server_.map.find_server(server_.id) == nullptr;
        if (is_registration_overdue_) adopt_map();
      }) {
  if (server.map.version != kNoMapVersion && !server.is_durable())
    registration_timer_.fire_within(kRegistrationTimeout);
}

std::vector<StoredReplicaReport> FileSurvey::list_synced_replicas() const {
  std::vector<StoredReplicaReport> replicas;
  for (const RangeConfig& range : server_.map.ranges) {
    for (const ServerId writer : range.list_referenced_servers()) {
      if (range.has_synced_participant(writer) && !server_.directory.list_replica_files(range, writer).empty())
        replicas.push_back({range.id, writer});
    }
  }
  return replicas;
}

std::vector<StoredReplicaReport> FileSurvey::list_needed_replicas() const {
  const ClusterMap& map = server_.map;
  const ServerRecord* record = map.find_server(server_.id);
  std::vector<StoredReplicaReport> replicas;
  if (record == nullptr)
    return is_registration_overdue_ && server_.thread_index == 0 ? list_synced_replicas() : replicas;
  for (const RangeConfig& range : map.ranges) {
    if (range.get_thread_index(record->info) != server_.thread_index) continue;
    if (std::ranges::any_of(range.members, [&](ServerId member) { return map.is_available(member); })) continue;
    for (const ServerId writer : range.list_referenced_servers()) {
      const bool had_replica = range.has_member(writer) || range.find_former_member(writer) != nullptr;
      if (!had_replica || writer == server_.id || !map.holds_data(server_.id, writer)) continue;
      // The files of a stop are final, so the map tells their position.
      const bool has_stopped = contains_value(record->info.stopped_predecessors, writer);
      if (server_.is_durable() || (range.has_synced_participant(writer) && !has_stopped))
        replicas.push_back({range.id, writer});
      else if (server_.directory.has_stopped_without_snapshot(writer, range))
        replicas.push_back({range.id, writer, StoredReplicaReport::kNoSnapshot});
    }
  }
  return replicas;
}

void FileSurvey::adopt_map() {
  // No process writes inherited files, so a report holds in every later epoch. A rebuild checks it again.
  const std::vector<StoredReplicaReport> previous_reports = std::exchange(reports_, {});
  const std::optional<StoredReplicaReport> previous_replica = std::exchange(current_replica_, std::nullopt);
  unread_replicas_.clear();
  for (const StoredReplicaReport& replica : list_needed_replicas()) {
    const auto report = std::ranges::find_if(previous_reports, [&](const StoredReplicaReport& other) {
      return other.range == replica.range && other.writer == replica.writer;
    });
    if (replica.position) {
      reports_.push_back(replica);
    } else if (report != previous_reports.end()) {
      reports_.push_back(*report);
    } else if (replica == previous_replica) {
      current_replica_ = replica;
    } else {
      unread_replicas_.push_back(replica);
    }
  }
  read_next_replica();
}

void FileSurvey::read_next_replica() {
  if (current_replica_) return;
  loader_.reset();
  if (unread_replicas_.empty()) return;
  const StoredReplicaReport replica = unread_replicas_.front();
  unread_replicas_.pop_front();
  current_replica_ = replica;
  loader_.emplace(server_.disk, *server_.map.find_range(replica.range), replica.writer,
                  ReplicaLoader::Mode::kFindPosition, std::bind_front(&FileSurvey::handle_result, this));
}

void FileSurvey::handle_result(const ReplicaLoader::Result& result) {
  // The managers choose a rebuild's files by position, so the result of an abandoned read must not be reported.
  CHAINPS_CHECK(current_replica_.has_value());
  StoredReplicaReport& report = reports_.emplace_back(*std::exchange(current_replica_, std::nullopt));
  if (result.status.is_ok()) {
    report.position = result.position;
    write_log("the files of range {} end at index {} of epoch {}", to_underlying(report.range),
              result.position.last_index, result.position.epoch);
  } else if (server_.map.find_server(server_.id) == nullptr) {
    reports_.pop_back();  // A rebuild may come much later, and reads these files again.
  } else if (result.lacks_snapshot && !server_.is_durable()) {
    report.position = StoredReplicaReport::kNoSnapshot;  // Its logs of the synced epochs are then complete.
  } else {
    write_warning("cannot use the files of range {}: {}", to_underlying(report.range), result.status.message);
  }
  server_.report_timer.fire_within(0s);
  timer_.fire_within(0s);  // The loader must outlive this callback.
}

}  // namespace chainps
