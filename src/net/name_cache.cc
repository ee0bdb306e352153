#include "net/name_cache.h"

#include "base/log.h"

namespace chainps {
namespace {
/// Each query starts a thread. Those for a whole cluster map must not hold up one loop iteration.
constexpr Duration kPrefetchInterval = 1ms;
/// The interval grows with every this many servers, or the name servers' load would grow with their square.
constexpr int64_t kServersPerPrefetchInterval = 32;
/// Doubles without a limit, because the name may be gone for good.
constexpr Duration kFirstPrefetchRetryDelay = 1s;
}  // namespace

CachedName& NameCache::get_name(const std::string& address) {
  if (const auto entry = names_.find(address); entry != names_.end()) return entry->second;
  // If the query outlives the loop, its task never runs.
  const auto post_completion = [this, tasks = tasks_, address] {
    tasks->post_task([this, address] { handle_completion_(address); });
  };
  return names_.try_emplace(address, HostPort::parse(address), post_completion).first->second;
}

void NameCache::resolve_addresses(std::span<const std::string> addresses) {
  for (const std::string& address : addresses) get_name(address).refresh_addresses();
  for (const std::string& address : addresses) get_name(address).wait_for_first_query();
}

void NameCache::schedule_prefetch(const Endpoint& endpoint) try {
  if (resolve_numeric_address(HostPort::parse(endpoint.address))) return;
  const auto [entry, is_new] = prefetched_servers_.try_emplace(endpoint.address);
  if (std::exchange(entry->second, endpoint.server) != endpoint.server || is_new) {
    prefetches_.emplace(TimePoint{}, Prefetch{endpoint.address});
  }
} catch (const Error& error) {
  write_warning("{}", error.what());
}

void NameCache::run_due_prefetch(TimePoint now) try {
  if (now < get_next_deadline()) return;
  Prefetch prefetch = std::move(prefetches_.extract(prefetches_.begin()).mapped());
  CachedName& name = get_name(prefetch.address);
  const CachedName::Snapshot snapshot = name.get_snapshot();
  if (prefetch.retry_delay != Duration{} && !snapshot.is_querying && snapshot.error.empty()) return;
  name.refresh_addresses();
  next_prefetch_time_ = now + kPrefetchInterval * (1 + std::ssize(prefetched_servers_) / kServersPerPrefetchInterval);
  prefetch.retry_delay = std::max(2 * prefetch.retry_delay, kFirstPrefetchRetryDelay);
  prefetches_.emplace(now + prefetch.retry_delay, prefetch);
} catch (const Error& error) {
  write_warning("{}", error.what());
}

TimePoint NameCache::get_next_deadline() const {
  return prefetches_.empty() ? TimePoint::max() : std::max(prefetches_.begin()->first, next_prefetch_time_);
}

}  // namespace chainps
