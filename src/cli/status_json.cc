#include <nlohmann/json.hpp>

#include "base/containers.h"
#include "cli/drain.h"
#include "cli/status_report.h"
#include "manager/copy_repair_driver.h"
#include "membership/decision/ring_decision.h"

namespace chainps {
namespace {

using Json = nlohmann::ordered_json;

template <class Id>
std::string format_id(Id id) {
  return fmt::format("{:016x}", to_underlying(id));
}

template <class Items, class Convert>
Json make_array(const Items& items, Convert convert) {
  Json array = Json::array();
  for (const auto& item : items) array.push_back(convert(item));
  return array;
}

Json describe_server(const StatusResponse& response, const ServerStatus& server) {
  const ServerInfo& info = server.info;
  return {{"id", format_id(info.id)},
          {"name", info.name},
          {"address", info.address},
          {"metrics_address", info.metrics_address},
          {"pid", info.pid},
          {"release", info.release},
          {"protocol_version", info.protocol_version},
          {"state", get_state_name(response.map, server)},
          {"fault", server.fault.empty() ? Json() : Json(server.fault)},
          {"failure_domain", info.failure_domain},
          {"rows", count_rows(server)},
          {"allocated_bytes", server.allocated_bytes},
          {"memory_limit_bytes", server.memory_limit_bytes},
          {"missing_save_bytes", server.missing_save_bytes},
          {"late_save_bytes", server.late_save_bytes}};
}

Json describe_range(const StatusResponse& response, const RangeConfig& range) {
  const StalledRange* stall = find_element(response.stalled_ranges, range.id, &StalledRange::range);
  const CopyProgress copy = get_copy_progress(response, {&range, 1});
  return {{"id", range.id},
          {"epoch", range.epoch},
          {"share", range.arc.get_share()},
          {"owner", format_id(range.token_holder)},
          {"members", make_array(range.members, format_id<ServerId>)},
          {"planned_members", make_array(range.planned_chain, format_id<ServerId>)},
          {"joiners", make_array(range.joiners, format_id<ServerId>)},
          {"standbys", make_array(range.former_members,
                                  [](const FormerMember& former_member) { return format_id(former_member.server); })},
          {"copied_bytes", copy.copied_bytes},
          {"copy_total_bytes", copy.total_bytes},
          {"has_pair_snapshots", has_current_snapshots(response, range)},
          {"lost", range.is_lost},
          {"stall_reason", stall != nullptr ? Json(stall->reason) : Json()}};
}

Json describe_failure(const RecentFailure& failure) {
  return {
      {"server", failure.server_name}, {"state", kServerStateNames.at(to_underlying(failure.state))},
      {"reason", failure.reason},      {"map_version", failure.map_version},
      {"age_s", failure.age / 1s},     {"downtime_s", failure.downtime ? Json(to_seconds(*failure.downtime)) : Json()}};
}

Json describe_local_nodes(std::vector<LocalNode> nodes, NodeRole role) {
  std::erase_if(nodes, [&](const LocalNode& node) { return node.role != role; });
  return make_array(nodes, [](const LocalNode& node) -> Json {
    Json entry = {{"name", node.name},
                  {"address", node.address},
                  {"pid", node.process.pid},
                  {"running", is_running(node.process)}};
    if (!node.metrics_address.empty()) entry["metrics_address"] = node.metrics_address;
    return entry;
  });
}

}  // namespace

std::string format_status_json(const StatusReport& report, const Json& additions) {
  const StatusResponse& response = report.response;
  Json document = {{"healthy", response.is_fully_operational()},
                   {"settled", is_settled(response.map) && list_unreleased_servers(response).empty() &&
                                   !is_repairing_checkpoints(response)},
                   {"cluster_id", format_id(response.map.cluster_id)},
                   {"map_version", response.map.version},
                   {"etcd_error", response.store_status.is_ok() ? Json() : Json(response.store_status.message)},
                   {"silent_etcd_endpoints", response.silent_etcd_endpoints},
                   {"servers", make_array(response.servers, std::bind_front(describe_server, std::cref(response)))},
                   {"ring", make_array(response.map.ring, format_id<ServerId>)},
                   {"ranges", make_array(response.map.ranges, std::bind_front(describe_range, std::cref(response)))}};
  document["active_version"] = response.map.active_version;
  document["full_servers"] = make_array(response.full_servers, format_id<ServerId>);
  document["recent_failures"] = make_array(response.failures.recent_failures, describe_failure);
  if (const auto& checkpoint = response.checkpoint) {
    document["checkpoint"] = {{"directory", checkpoint->directory}, {"age_s", checkpoint->age / 1s}};
  }
  const CatalogStatus& catalog = response.catalog;
  document["awaits_checkpoint"] = response.map.awaits_checkpoint();
  document["checkpoint_error"] = catalog.periodic_error.empty() ? Json() : Json(catalog.periodic_error);
  document["checkpoint_warning"] = catalog.checkpoint_warning.empty() ? Json() : Json(catalog.checkpoint_warning);
  document["handover_error"] = catalog.handover_error.empty() ? Json() : Json(catalog.handover_error);
  if (!report.local_nodes.empty()) {
    document["managers"] = describe_local_nodes(report.local_nodes, NodeRole::kManager);
    document["etcd_members"] = describe_local_nodes(report.local_nodes, NodeRole::kEtcd);
  }
  document.update(additions);
  return document.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
}

}  // namespace chainps
