#pragma once

#include <map>

#include "net/cached_name.h"
#include "net/task_queue.h"
#include "wire/transport.h"

namespace chainps {

/// The names that one event loop connects to, or may have to after a failover.
class NameCache {
 public:
  using Callback = std::function<void(const std::string& address)>;

  /// `handle_completion` runs on the loop's thread after each query.
  NameCache(std::shared_ptr<TaskQueue> tasks, Callback handle_completion)
      : tasks_(std::move(tasks)), handle_completion_(std::move(handle_completion)) {}

  /// Throws kInvalidArgument unless `address` is host:port.
  CachedName& get_name(const std::string& address);
  /// Blocks until each name has had a query.
  void resolve_addresses(std::span<const std::string> addresses);
  /// Schedules a query, once for each server that has the address. It is repeated until it succeeds.
  void schedule_prefetch(const Endpoint& endpoint);
  void run_due_prefetch(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct Prefetch {
    std::string address;
    Duration retry_delay{};  // Zero before the first query.
  };

  std::shared_ptr<TaskQueue> tasks_;
  Callback handle_completion_;
  std::map<std::string, CachedName> names_;
  std::map<std::string, ServerId> prefetched_servers_;
  std::multimap<TimePoint, Prefetch> prefetches_;
  TimePoint next_prefetch_time_;
};

}  // namespace chainps
