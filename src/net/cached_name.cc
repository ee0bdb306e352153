#include "net/cached_name.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/scoped_signal_block.h"
#include "base/time.h"
#include "chainps/status.h"

namespace chainps {
namespace {
/// Limits the load on the name servers while thousands of workers retry a dead server.
constexpr Duration kMinRefreshInterval = 500ms;
}  // namespace

struct CachedName::State {
  State(HostPort name, std::function<void()> handle_completion)
      : name(std::move(name)), handle_completion(std::move(handle_completion)) {}

  void run_query() {
    Snapshot result;
    try {
      result.addresses = resolve_address(name);
    } catch (const Error& error) {
      result.error = error.what();
    }
    {
      const std::scoped_lock lock(mutex);
      const bool is_unchanged =
          result.addresses.empty() || std::ranges::is_permutation(result.addresses, snapshot.addresses);
      if (is_unchanged) result.addresses = snapshot.addresses;
      snapshot = std::move(result);
    }
    completion.notify_all();
    handle_completion();
  }

  const HostPort name;
  const std::function<void()> handle_completion;
  std::mutex mutex;
  std::condition_variable completion;
  Snapshot snapshot;
  TimePoint next_query_time;
};

CachedName::CachedName(const HostPort& name, std::function<void()> handle_completion)
    : state_(std::make_shared<State>(name, std::move(handle_completion))) {
  if (const std::optional address = resolve_numeric_address(name)) {
    state_->snapshot.addresses = {*address};
    state_->next_query_time = TimePoint::max();
  }
}

void CachedName::refresh_addresses() {
  const std::scoped_lock lock(state_->mutex);
  Snapshot& snapshot = state_->snapshot;
  const TimePoint now = TimePoint::clock::now();
  if (snapshot.is_querying || (!snapshot.addresses.empty() && now < state_->next_query_time)) return;
  state_->next_query_time = now + kMinRefreshInterval;
  try {
    const ScopedSignalBlock signal_block;
    std::thread(&State::run_query, state_).detach();  // getaddrinfo() cannot be cancelled.
    snapshot.is_querying = true;
  } catch (const std::system_error& error) {
    snapshot.error = std::string("cannot start a thread for DNS: ") + error.what();
  }
}

void CachedName::wait_for_first_query() const {
  std::unique_lock lock(state_->mutex);
  const Snapshot& snapshot = state_->snapshot;
  state_->completion.wait(
      lock, [&] { return !snapshot.is_querying || !snapshot.addresses.empty() || !snapshot.error.empty(); });
}

void CachedName::prefer_address(const SocketAddress& address) {
  const std::scoped_lock lock(state_->mutex);
  std::ranges::partition(state_->snapshot.addresses, [&](const SocketAddress& other) { return other == address; });
}

CachedName::Snapshot CachedName::get_snapshot() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->snapshot;
}

}  // namespace chainps
