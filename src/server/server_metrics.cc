#include "server/server_metrics.h"

#include "metrics/metric_writer.h"

namespace chainps {

std::string format_server_metrics(const std::vector<ServerThreadSample>& threads) {
  MetricWriter writer;
  writer.add_process_metrics();
  const ServerHeartbeat& process = threads.front().heartbeat;
  writer.start_metric("chainps_server_info", "The server's labels.");
  writer.add_sample({{"name", process.server.name}, {"failure_domain", process.server.failure_domain}}, 1);
  writer.add_metric("chainps_server_allocated_bytes", "Memory of rows and indexes.", process.allocated_bytes);
  writer.add_metric("chainps_server_memory_limit_bytes", "Limit of the allocated bytes.", process.memory_limit_bytes);
  writer.add_metric("chainps_server_buffer_bytes", "Memory of messages in flight.", Buffer::get_referenced_bytes());

  const auto add_thread_metric = [&](std::string_view name, std::string_view help,
                                     uint64_t ServedClientCounters::* field) {
    writer.start_metric(name, help);
    for (const auto& [heartbeat, clients] : threads) {
      writer.add_sample({{"thread", std::to_string(heartbeat.thread_index)}}, clients.*field);
    }
  };
  add_thread_metric("chainps_server_clients", "Connected clients.", &ServedClientCounters::client_count);
  add_thread_metric("chainps_server_replies_total", "Replies to clients.", &ServedClientCounters::reply_count);
  add_thread_metric("chainps_server_refusals_total", "Requests refused, mostly to be retried.",
                    &ServedClientCounters::refusal_count);

  const auto add_replica_metric = [&](std::string_view name, std::string_view help, uint64_t ReplicaReport::* field) {
    writer.start_metric(name, help);
    for (const ServerThreadSample& thread : threads) {
      for (const ReplicaReport& replica : thread.heartbeat.replicas) {
        writer.add_sample({{"range", std::to_string(to_underlying(replica.range))}}, replica.*field);
      }
    }
  };
  add_replica_metric("chainps_replica_rows", "Rows of all tables.", &ReplicaReport::row_count);
  add_replica_metric("chainps_replica_state_bytes", "Values and optimizer state.", &ReplicaReport::state_bytes);
  add_replica_metric("chainps_replica_applied_index", "The last applied log entry.", &ReplicaReport::applied_index);

  Duration max_lag{};
  for (const ServerThreadSample& thread : threads) {
    for (const LinkReport& link : thread.heartbeat.links) max_lag = std::max(max_lag, link.lag);
  }
  writer.add_metric("chainps_server_link_lag_seconds", "Round trip of the slowest chain link.", to_seconds(max_lag));
  return writer.get_text();
}

}  // namespace chainps
