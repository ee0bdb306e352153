#include "session/map_fetcher.h"

namespace chainps {
namespace {

constexpr Duration kPollInterval = 50ms;
/// At least the longest backoff of a request, whose retries would otherwise poll the same server forever.
constexpr Duration kIdlePeriod = 200ms;
constexpr Duration kMaxPacedLatency = 2s;
constexpr size_t kMinPollsPerManagerPoll = 8;

}  // namespace

MapFetcher::MapFetcher(Transport& transport, RouteTable& routes, ManagerCaller* managers)
    : transport_(transport),
      routes_(routes),
      managers_(managers),
      poll_number_(transport.generate_random() >> 1),
      timer_(transport, [this] { poll_map(); }) {}

void MapFetcher::handle_announcement(ConnectionId sender, MapVersion version) {
  const MapVersion known_version = routes_.get_map().version;
  if (version <= std::max(known_version, announced_version_)) return;
  announced_version_ = version;
  announcer_ = sender;
  const TimePoint now = transport_.get_time();
  if (now < next_fetch_time_) return timer_.fire_within(next_fetch_time_ - now);
  fetch_announced_map();
}

// Invariant: among many clients, each has about one map in transit. A zone's failure changes every range over several
// versions, and each request with the old version is answered with all those changes. A client whose input is queued
// would otherwise lengthen its own queue with duplicates.
Duration MapFetcher::get_pacing() const {
  return routes_.get_budget().get_extra_delay(kPollInterval + std::min(reply_latency_, kMaxPacedLatency) / 4);
}

void MapFetcher::fetch_announced_map() {
  transport_.send_frame(std::exchange(announcer_, {}), encode_message(MapRequest{routes_.get_map().version}));
  next_fetch_time_ = transport_.get_time() + get_pacing();
  timer_.fire_within(kPollInterval + get_pacing());
}

void MapFetcher::schedule_poll() {
  is_poll_scheduled_ = true;
  timer_.fire_within(std::max<Duration>(next_poll_time_ - transport_.get_time(), 0s));
}

void MapFetcher::poll_map() {
  const MapVersion known_version = routes_.get_map().version;
  if (is_outdated() && transport_.get_time() < next_fetch_time_)
    return timer_.fire_within(next_fetch_time_ - transport_.get_time());
  if (!std::exchange(is_poll_scheduled_, false) && !is_outdated()) return;
  if (is_outdated() && routes_.has_connection(announcer_)) return fetch_announced_map();
  if (is_outdated()) {
    next_fetch_time_ = transport_.get_time() + get_pacing();
    timer_.fire_within(kPollInterval + get_pacing());
  }
  const bool is_first_poll = transport_.get_time() > next_poll_time_ + routes_.get_budget().scale_interval(kIdlePeriod);
  next_poll_time_ = transport_.get_time() + kPollInterval + get_pacing();
  // A random server could be the one that has failed.
  if (is_first_poll && routes_.has_connection(last_reply_sender_)) {
    return transport_.send_frame(std::exchange(last_reply_sender_, {}), encode_message(MapRequest{known_version}));
  }

  // Asking a manager costs it a handshake just when it must evict a server. A larger cluster has more clients, so each
  // of them asks less often.
  std::vector<ConnectionId> connections = routes_.list_peer_connections();
  const size_t polls_per_manager_poll =
      connections.empty() ? kMinPollsPerManagerPoll
                          : std::max(kMinPollsPerManagerPoll, connections.size()) * routes_.get_budget().get_factor();
  if (++poll_number_ % polls_per_manager_poll == 0 && managers_ != nullptr) {
    managers_->request_map(routes_.get_map());
  } else if (!connections.empty()) {
    const auto has_unanswered_probe = [this](ConnectionId id) {
      return routes_.get_peer(id).silence_deadline.has_value();
    };
    if (!std::ranges::all_of(connections, has_unanswered_probe)) std::erase_if(connections, has_unanswered_probe);
    const ConnectionId connection = connections[transport_.generate_random() % connections.size()];
    transport_.send_frame(connection, encode_message(MapRequest{known_version}));
  }
}

}  // namespace chainps
