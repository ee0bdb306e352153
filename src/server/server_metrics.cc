#include "server/server_metrics.h"

#include <algorithm>
#include <functional>
#include <map>

#include "metrics/metric_writer.h"
#include "server/worker_metrics.h"

namespace chainps {
namespace {

constexpr size_t kMaxTableCountPerIteration = 16384;

template <class Value>
Value sum_threads(const std::vector<ServerThreadSample>& threads, Value ServerThreadSample::* field) {
  Value total{};
  for (const ServerThreadSample& thread : threads) total += thread.*field;
  return total;
}

template <class Field>
void add_table_metric(MetricWriter& writer, const std::vector<ServerThreadSample>& threads, std::string_view name,
                      std::string_view help, const Field& field) {
  std::map<std::string, uint64_t> totals;
  for (const ServerThreadSample& thread : threads) {
    for (const auto& [id, table] : thread.tables) totals[make_label_value(table.name)] += std::invoke(field, table);
  }
  writer.start_metric(name, help);
  for (const auto& [table_name, total] : totals) writer.add_sample({{"table", table_name}}, total);
}

void add_content_metrics(MetricWriter& writer, const std::vector<ServerThreadSample>& threads) {
  const auto add_total = [&](std::string_view name, std::string_view help, uint64_t ServerThreadSample::* field) {
    writer.add_metric(name, help, sum_threads(threads, field));
  };
  add_total("chainps_server_retained_bytes", "Log entries that await the tail.", &ServerThreadSample::retained_bytes);
  add_total("chainps_server_staged_bytes", "Pushes that await their commit.", &ServerThreadSample::staged_bytes);
  add_total("chainps_server_session_records", "Workers' records in all replicas.",
            &ServerThreadSample::session_record_count);
  add_table_metric(writer, threads, "chainps_table_rows", "Rows in this server's replicas.", &TableSample::row_count);
  add_table_metric(writer, threads, "chainps_table_allocated_bytes", "Memory of rows and indexes on this server.",
                   &TableSample::allocated_bytes);
}

void add_discard_metrics(MetricWriter& writer, const std::vector<ServerThreadSample>& threads) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, DiscardCounts{}.size()> kMetrics{{
      {"chainps_table_deleted_rows_total", "Rows that delete_rows has removed from this server's replicas."},
      {"chainps_table_expired_rows_total", "Rows that ttl_s has removed from this server's replicas."},
      {"chainps_table_evicted_rows_total", "Rows that max_row_count has removed from this server's replicas."},
      {"chainps_table_unadmitted_gradients_total", "Gradients that min_push_count has discarded on this server."},
      {"chainps_table_skipped_gradients_total", "Gradients that on_memory_limit has discarded on this server."},
  }};
  for (size_t index = 0; index < kMetrics.size(); ++index) {
    add_table_metric(writer, threads, kMetrics[index].first, kMetrics[index].second,
                     [index](const TableSample& table) { return table.discard_counts[index]; });
  }
  uint64_t refusal_count = 0;
  for (const ServerThreadSample& thread : threads) refusal_count += thread.heartbeat.memory_refusal_count;
  writer.add_metric("chainps_server_memory_refusals_total", "Fragments of pushes that have failed at a memory limit.",
                    refusal_count);
}

void add_latency_metrics(MetricWriter& writer, const std::vector<ServerThreadSample>& threads) {
  writer.add_histogram("chainps_server_loop_delay_seconds", "Lateness of the threads' heartbeat timers.",
                       sum_threads(threads, &ServerThreadSample::loop_delays));
  writer.add_histogram("chainps_server_disk_operation_seconds", "Syncs and reads in the data directory.",
                       sum_threads(threads, &ServerThreadSample::disk_latencies));
}

void remove_training_details(ServerThreadSample& thread) {
  thread.workers.clear();                                      // Their ids, steps, reported values and gradient norms.
  for (auto& [id, table] : thread.tables) table.name.clear();  // To Prometheus, an empty label is none.
}

}  // namespace

ServerThreadSample start_thread_sample(const ServerNode& node) {
  return {.heartbeat = node.build_heartbeat(),
          .clients = node.get_clients().get_counters(),
          .report_totals = node.get_clients().get_report_totals(),
          .workers = node.get_clients().list_latest_reports(),
          .loop_delays = node.get_loop_delays(),
          .disk_latencies = node.get_disk_latencies()};
}

void extend_thread_sample(const ServerNode& node, ServerThreadSample& sample) {
  for (size_t table_count = 0; table_count < kMaxTableCountPerIteration && !sample.is_complete();) {
    const RangeId range = sample.heartbeat.replicas[sample.sampled_replica_count++].range;
    const Replica* replica = node.get_replicas().find_replica(range);  // A new map may have dropped it.
    const Role* role = replica != nullptr ? replica->get_role() : nullptr;
    const RangeLog* log = role != nullptr ? role->get_log() : nullptr;
    if (log == nullptr) continue;
    const RangeState& state = log->get_state();
    sample.retained_bytes += log->get_retained_bytes();
    sample.staged_bytes += state.sessions.get_staged_bytes();
    sample.session_record_count += state.sessions.get_record_count();
    for (const auto& [id, rows] : state.tables.get_tables()) {
      ++table_count;
      TableSample& table = sample.tables[id];
      if (table.name.empty()) table.name = rows->get_spec().name;
      table.row_count += rows->get_row_count();
      boost::pfr::for_each_field(rows->get_discard_counts(),
                                 [&](uint64_t count, size_t index) { table.discard_counts.at(index) += count; });
      table.allocated_bytes += round_up(sizeof(RowTable), kCacheLineBytes) + rows->get_allocated_bytes();
    }
  }
}

void DiscardCounters::convert_sample(ServerThreadSample& sample) {
  std::erase_if(tables_, [&](const auto& entry) { return !sample.tables.contains(entry.first); });
  for (auto& [id, table] : sample.tables) {
    auto& [last_counts, totals] = tables_[id];
    for (size_t index = 0; index < totals.size(); ++index)
      totals[index] += table.discard_counts[index] - std::min(table.discard_counts[index], last_counts[index]);
    last_counts = std::exchange(table.discard_counts, totals);
  }
}

std::string format_server_metrics(std::vector<ServerThreadSample> threads, uint64_t reserved_disk_bytes,
                                  bool shows_training) {
  if (!shows_training) std::ranges::for_each(threads, remove_training_details);
  MetricWriter writer;
  writer.add_process_metrics();
  const ServerHeartbeat& process = threads.front().heartbeat;
  writer.start_metric("chainps_server_info", "The server's labels.");
  writer.add_sample({{"name", process.server.name}, {"failure_domain", process.server.failure_domain}}, 1);
  writer.add_metric("chainps_server_allocated_bytes", "Memory of rows and indexes.", process.allocated_bytes);
  writer.add_metric("chainps_server_memory_limit_bytes", "Limit of the allocated bytes.", process.memory_limit_bytes);
  writer.add_metric("chainps_server_reserved_disk_bytes",
                    "Free space that checkpoints and pushes leave for the saves of a stop.", reserved_disk_bytes);
  writer.add_metric("chainps_server_buffer_bytes", "Memory of messages in flight.", Buffer::get_referenced_bytes());
  add_content_metrics(writer, threads);
  add_discard_metrics(writer, threads);
  add_latency_metrics(writer, threads);
  add_worker_metrics(writer, threads);

  const auto add_thread_metric = [&](std::string_view name, std::string_view help,
                                     uint64_t ServedClientCounters::* field) {
    writer.start_metric(name, help);
    for (const ServerThreadSample& thread : threads) {
      writer.add_sample({{"thread", std::to_string(thread.heartbeat.thread_index)}}, thread.clients.*field);
    }
  };
  add_thread_metric("chainps_server_clients", "Connected clients.", &ServedClientCounters::client_count);
  add_thread_metric("chainps_server_replies_total", "Replies to clients.", &ServedClientCounters::reply_count);
  add_thread_metric("chainps_server_refusals_total", "Requests refused, mostly to be retried.",
                    &ServedClientCounters::refusal_count);
  writer.start_metric("chainps_server_shed_clients_ratio", "Share of the clients advised to use other gateways.");
  for (const ServerThreadSample& thread : threads) {
    writer.add_sample({{"thread", std::to_string(thread.heartbeat.thread_index)}},
                      thread.heartbeat.load.shed_percent / 100.0);
  }

  const auto add_replica_metric = [&](std::string_view name, std::string_view help, auto ReplicaReport::* field) {
    writer.start_metric(name, help);
    for (const ServerThreadSample& thread : threads) {
      for (const ReplicaReport& replica : thread.heartbeat.replicas) {
        writer.add_sample({{"range", std::to_string(to_underlying(replica.range))}},
                          static_cast<uint64_t>(replica.*field));
      }
    }
  };
  add_replica_metric("chainps_replica_rows", "Rows of all tables.", &ReplicaReport::row_count);
  add_replica_metric("chainps_replica_state_bytes", "Values and optimizer state.", &ReplicaReport::state_bytes);
  add_replica_metric("chainps_replica_applied_index", "The last applied log entry.", &ReplicaReport::applied_index);

  uint64_t repair_bytes = 0;
  Duration max_lag{};
  for (const ServerThreadSample& thread : threads) {
    repair_bytes += thread.heartbeat.repair_traffic.total_bytes;
    for (const LinkReport& link : thread.heartbeat.links) max_lag = std::max(max_lag, link.lag);
  }
  writer.add_metric("chainps_server_repair_received_bytes_total", "Copies and catch-ups received.", repair_bytes);
  writer.add_metric("chainps_server_link_lag_seconds", "Round trip of the slowest chain link.", to_seconds(max_lag));
  return writer.get_text();
}

}  // namespace chainps
