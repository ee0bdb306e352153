#include "checkers/checkers.h"
#include "cluster/cluster.h"
#include "runtime/trace.h"

namespace chainps::simulation {
namespace {

/// Each of a replica's limits admits one request beyond it, and that of commits and pulls has a minimum.
constexpr size_t kExcessRequestCount = 8;
constexpr size_t kMinReplicaBytes = 16 * kKiB;
/// Each of the two queues stages one push beyond its limit.
constexpr size_t kExcessPushCount = 2;

size_t count_waiting_bytes(const Replica& replica) {
  size_t byte_count = 0;
  if (replica.get_head() == nullptr) return byte_count;
  for (const PushQueue* queue : replica.get_head()->get_disk_admission().get_queues())
    byte_count += queue->get_waiting_bytes();
  return byte_count;
}

}  // namespace

void check_memory_bound(const SimulatedServer& server, size_t spare_bytes, size_t max_request_bytes) {
  size_t log_bytes = 0;
  size_t request_bytes = 0;
  size_t max_bytes = spare_bytes;
  for (const ServerNode& node : server.nodes) {
    log_bytes += node.get_log_bytes();
    for (const RangeConfig& range : node.get_map().ranges) {
      const Replica* replica = node.get_replicas().find_replica(range.id);
      if (replica == nullptr || replica->get_log() == nullptr) continue;
      const SessionTable& sessions = replica->get_log()->get_state().sessions;
      request_bytes +=
          replica->get_log()->get_retained_bytes() + sessions.get_staged_bytes() + count_waiting_bytes(*replica);
      max_bytes += kMinReplicaBytes + kExcessRequestCount * max_request_bytes +
                   kExcessPushCount * sessions.find_largest_push().byte_count;
    }
  }
  if (log_bytes + request_bytes <= max_bytes) return;
  throw Violation("memory: {} holds {} bytes of logs and {} of requests, and its {} spare bytes permit {}",
                  server.info.name, log_bytes, request_bytes, spare_bytes, max_bytes);
}

}  // namespace chainps::simulation
