// Every frame that decodes must survive a round trip, and a decoded map must be safe to validate.
#include <tuple>

#include "base/check.h"
#include "checkpoint/catalog.h"
#include "checkpoint/messages.h"
#include "checkpoint/restore_shares.h"
#include "fuzz/fuzz_target.h"
#include "ring/map_delta.h"
#include "unit/ring/test_maps.h"
#include "wire/admin_messages.h"
#include "wire/chain_messages.h"
#include "wire/codec.h"
#include "wire/manager_messages.h"
#include "wire/map_frames.h"
#include "wire/thread_channels.h"
#include "wire/worker_report.h"

namespace chainps {
namespace {

ClusterMap make_map(uint64_t version) {
  ClusterMap map = create_initial_map(make_servers(3, 1), 2, 3);
  map.cluster_id = ClusterId{1};
  map.version = MapVersion{version};
  map.lineage.assign(version, 1);
  return map;
}

MapUpdate make_delta_update() {
  ClusterMap map = make_map(2);
  map.servers[1].state = ServerState::kEvicted;
  record_map_ages(make_map(1), map);
  return {make_map_delta(map, MapVersion{1}), MapVersion{1}};
}

struct ExtendedMessage {
  static constexpr FrameType kType = FrameType::kLinkPing;
  static constexpr std::array kEarlierFieldCounts = {1, 1, 1, 1, 2};
  std::vector<ServerInfo> servers;
  std::string name;
  std::vector<ServerInfo> added_servers;
};

/// Calls `visitor` with one message of each type.
template <class Visitor>
void for_each_example(const Visitor& visitor) {
  static const TableSpec spec{.name = "table", .dim = 4, .tensor_shape = {2, 8}};
  static const std::tuple examples{
      ClientHello{},
      ConnectionError{{StatusCode::kUnavailable, "message"}},
      MapNotice{},
      WorkerReport{.progress = {"worker"}, .statistics = {.tables = {{}}, .metrics = {{"loss"}}}},
      WorkerListResponse{{{}}},
      MapRequest{},
      MapUpdate{make_map(2)},
      make_delta_update(),
      ServerHeartbeat{.server = make_server(1), .replicas = {{}}, .links = {{}}},
      PrefaultHint{},
      ClockGrant{},
      SurveyRequest{},
      ThreadSelector{},
      LinkHello{},
      LinkPing{},
      ExtendedMessage{make_servers(2), "name", make_servers(1)},
      OpenSessionRequest{},
      OpenSessionResponse{.map = make_map(2)},
      TableRequest{.spec = spec},
      TableResponse{.tables = {{TableId{1}, spec}}},
      SuspectList{.suspects = make_ids({1, 2})},
      ServiceSuspension{},
      GatewayAdvice{},
      RegistryRequest{},
      ShareRequest{.share = {1}},
      ShareResponse{.held_parts = {1}, .finished_parts = {{}}},
      RegistryUpdate{},
      CatalogRequest{.manifest = Manifest{.ranges = {{{}}}}},
      CatalogResponse{.catalog = {.checkpoints = {{.holders = {"server"}}}}},
      KeepFileRequest{.source = Endpoint{}},
      PinFileRequest{},
      FileResponse{.names = {"name"}},
      StatusRequest{},
      StatusResponse{.map = make_map(2), .servers = {{}}}};
  std::apply([&](const auto&... example) { (visitor(example), ...); }, examples);
}

template <class Message>
void check_round_trip(const Buffer& frame) {
  const auto message = decode_message<Message>(frame);
  if (!message) return;
  const Buffer encoded = encode_message(*message);
  const auto decoded = decode_message<Message>(encoded);
  // Only the extensions that are unknown or have default values may be dropped.
  const bool has_extension = !decode_message<Message>(frame, kStoredFormatVersion) || codec_internal::Extended<Message>;
  CHAINPS_CHECK(decoded && (encoded.size() == frame.size() || (has_extension && encoded.size() < frame.size())));
  CHAINPS_CHECK(std::ranges::equal(encode_message(*decoded).get_bytes(), encoded.get_bytes()));
}

/// Performs the lookups that servers and clients perform on a map that they have accepted.
void check_map_update(const MapUpdate& update) {
  static const ClusterMap previous_map = make_map(1);
  ClusterMap map;
  if (!expand_map_update(previous_map, update, map) || !validate_successor_map(previous_map, map).is_ok()) return;
  for (const RangeConfig& range : map.ranges) {
    CHAINPS_CHECK(&map.ranges.at(map.find_range_index(range.arc.last)) == &range);
    for (const ServerId id : range.list_participants()) {
      const ServerRecord* server = map.find_server(id);
      CHAINPS_CHECK(server != nullptr && range.get_thread_index(server->info) < server->info.thread_count);
    }
  }
}

}  // namespace

std::vector<FuzzInput> generate_seeds() {
  std::vector<FuzzInput> seeds;
  for_each_example([&](const auto& message) { seeds.push_back(concatenate_frames({encode_message(message)})); });
  return seeds;
}

void run_input(std::span<const std::byte> input) {
  for (const Buffer& frame : split_frames(input)) {
    for_each_example([&]<class Message>(const Message& /*example*/) { check_round_trip<Message>(frame); });
    if (const auto update = decode_message<MapUpdate>(frame)) check_map_update(*update);
  }
}

}  // namespace chainps
