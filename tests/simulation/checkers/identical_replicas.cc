#include "checkers/checkers.h"
#include "cluster/cluster.h"
#include "cluster/descriptions.h"
#include "range/row_scan.h"
#include "runtime/trace.h"
#include "wire/codec.h"

namespace chainps::simulation {
namespace {

std::vector<std::byte> serialize_replica(const SimulatedServer& server, const RangeConfig& range) {
  const RangeState& state = server.find_role(range)->get_log()->get_state();
  const std::vector<SessionRecord> sessions = state.sessions.list_records();
  std::vector<std::byte> bytes(get_encoded_size(sessions));
  encode_value(sessions, bytes.data());
  const RangeTimeState time_state = state.tables.get_time_state();
  bytes.resize(bytes.size() + get_encoded_size(time_state));
  encode_value(time_state, bytes.data() + get_encoded_size(sessions));
  for (RowScan scan; const auto chunk = scan.take_chunk(state.tables, SIZE_MAX);) {
    const size_t offset = bytes.size();
    bytes.resize(offset + chunk->get_byte_count());
    chunk->export_records(bytes.data() + offset);
  }
  return bytes;
}

}  // namespace

void check_identical_replicas(Cluster& cluster, const RangeConfig& range) {
  const std::vector<std::byte> expected_bytes = serialize_replica(cluster.get_server(range.members.front()), range);
  for (const ServerId member : range.members) {
    if (serialize_replica(cluster.get_server(member), range) == expected_bytes) continue;
    throw Violation("identical replicas: {} differs from the head of {}", cluster.get_server(member).info.name,
                    describe_range(cluster.get_map(), range));
  }
}

}  // namespace chainps::simulation
