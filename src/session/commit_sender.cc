#include "session/commit_sender.h"

#include <algorithm>

namespace chainps {
namespace {

constexpr Duration kCommitDelay = 1ms;
/// The request that carries a commit may still be cancelled or refused.
constexpr Duration kConfirmationInterval = 50ms;
/// Exceeds a typical training step, and bounds the time for which a lost notice delays sync() and checkpoints.
constexpr Duration kNoticeTimeout = 500ms;
/// The confirmation_deadline of a range that gets a kCommit request without a notice first.
constexpr TimePoint kExpiredDeadline{};
/// Bounds the search for a notice's next range, so that its cost is linear in the number of ranges.
constexpr ptrdiff_t kMaxCandidateCount = 32;

Buffer make_commit_request(const Arc& arc) { return make_request({.operation = Operation::kCommit, .arc = arc}); }

/// Calls `visitor` with the index and configuration of each range that has not confirmed the commit that it needs.
template <class Visitor>
void for_each_unconfirmed_range(RouteTable& routes, const Visitor& visitor) {
  routes.for_each_range({}, [&](uint32_t range_index) {
    const RangeProgress& progress = routes.get_route(range_index).progress;
    if (progress.confirmed_commit < progress.required_commit)
      visitor(range_index, routes.get_map().ranges[range_index]);
  });
}

}  // namespace

CommitSender::CommitSender(Router& router)
    : RequestGroup(router),
      timer_(router.get_transport(), [this] { send_commits(); }),
      reconnect_timer_(router.get_transport(), [this] { reconnect_heads(); }) {}

void CommitSender::require_commit(const RequestHeader& fragment) {
  RouteTable& routes = get_router().get_routes();
  routes.for_each_range(fragment.arc, [&](uint32_t range_index) {
    RangeProgress& progress = routes.get_route(range_index).progress;
    progress.required_commit = get_router().get_commit().sequence;
    const bool is_request_due =
        progress.confirmed_commit < progress.notified_commit && progress.confirmation_deadline == kExpiredDeadline;
    if (!fragment.is_extra_fragment() && !is_request_due) return;
    // Applying several fragments may take several log entries, and a notice makes only one.
    progress.notified_commit = progress.required_commit;
    progress.confirmation_deadline = kExpiredDeadline;
  });
}

void CommitSender::schedule_commits() { timer_.fire_within(kCommitDelay); }

void CommitSender::postpone_commits() {
  RouteTable& routes = get_router().get_routes();
  bool is_confirmed = true;
  bool is_sent = true;
  for_each_unconfirmed_range(routes, [&](uint32_t range_index, const RangeConfig& /*range*/) {
    const RangeProgress& progress = routes.get_route(range_index).progress;
    is_confirmed = false;
    is_sent = is_sent && progress.sent_commit >= progress.required_commit;
  });
  if (!is_sent) return;
  timer_.cancel();
  if (!is_confirmed) timer_.fire_within(routes.get_budget().scale_interval(kConfirmationInterval));
}

std::vector<Buffer> CommitSender::build_flush_requests() const {
  std::vector<Buffer> requests;
  for_each_unconfirmed_range(get_router().get_routes(), [&](uint32_t /*range_index*/, const RangeConfig& range) {
    requests.push_back(make_commit_request(range.arc));
  });
  return requests;
}

void CommitSender::send_commits() {
  if (get_router().is_stopped()) return;
  RouteTable& routes = get_router().get_routes();
  const TimePoint now = get_router().get_transport().get_time();
  std::vector<uint32_t> notified_ranges;
  const Router::Batch batch(get_router());  // With long steps, single requests would be most of the packets.
  for_each_unconfirmed_range(routes, [&](uint32_t range_index, const RangeConfig& range) {
    timer_.fire_within(range.is_lost ? kNoticeTimeout : routes.get_budget().scale_interval(kConfirmationInterval));
    RangeProgress& progress = routes.get_route(range_index).progress;
    if (progress.sent_commit >= progress.required_commit) return;
    if (progress.notified_commit < progress.required_commit && !range.members.empty()) {
      progress.notified_commit = progress.required_commit;
      progress.confirmation_deadline = now + kNoticeTimeout;
      notified_ranges.push_back(range_index);
    } else if (now >= progress.confirmation_deadline) {
      send_request(make_commit_request(range.arc));
    }
  });
  if (notified_ranges.empty()) return;
  // Notices start at the last range, so all clients would otherwise send theirs to the same one head in eight.
  const auto offset = static_cast<ptrdiff_t>(to_underlying(routes.get_hello().client) % notified_ranges.size());
  std::ranges::rotate(notified_ranges, notified_ranges.begin() + offset);
  while (!notified_ranges.empty()) send_notice(notified_ranges);
}

void CommitSender::send_notice(std::vector<uint32_t>& range_indexes) {
  RouteTable& routes = get_router().get_routes();
  CommitNotice notice{get_router().get_worker(), get_router().get_commit()};
  auto next = range_indexes.end() - 1;
  // Any member passes it to the head. The gateway is one that sheds no clients, and the packet acknowledges its reply.
  RouteTable::Route& route = routes.get_route(*next);
  ConnectionId connection = get_router().uses_groups() ? routes.connect_group(route) : ConnectionId{};
  if (connection == ConnectionId{}) connection = routes.select_entry_point(route).connection;
  while (notice.ranges.size() < kMaxRangesPerNotice) {
    notice.ranges.push_back(routes.get_map().ranges[*next].id);
    RouteTable::Peer* const head = routes.get_route(*next).members.front();
    const ClusterMap& map = routes.get_map();
    const ServerInfo& head_server = map.find_server(head->endpoint.server)->info;
    const uint32_t thread_index = map.ranges[*next].get_thread_index(head_server);
    range_indexes.erase(next);

    const auto count_hops = [&](uint32_t range_index) {
      const auto& members = routes.get_route(range_index).members;
      const auto position = std::ranges::find(members, head);
      const bool is_held =
          position != members.end() && map.ranges[range_index].get_thread_index(head_server) == thread_index;
      return is_held ? position - members.begin() : PTRDIFF_MAX;
    };
    const auto first_candidate = range_indexes.end() - std::min(std::ssize(range_indexes), kMaxCandidateCount);
    next = std::ranges::min_element(first_candidate, range_indexes.end(), {}, count_hops);
    if (next == range_indexes.end() || count_hops(*next) == PTRDIFF_MAX) break;
  }
  get_router().get_transport().send_frame(connection, encode_message(notice));
}

void CommitSender::notify_silent_heads() {
  RouteTable& routes = get_router().get_routes();
  cancel_notifications();  // Otherwise they would accumulate while a range is unavailable.
  routes.for_each_range({}, [&](uint32_t range_index) {
    if (!routes.has_silent_head(routes.get_route(range_index))) return;
    silent_head_requests_.send_request(make_commit_request(routes.get_map().ranges[range_index].arc));
  });
}

void CommitSender::reconnect_heads() {
  if (get_router().is_stopped()) return;
  keep_heads_connected();
  get_router().schedule_map_poll();  // A planned change of a head closes no connection.
  cancel_requests();                 // Otherwise they would accumulate while a range is unavailable.
  schedule_commits();
  RouteTable& routes = get_router().get_routes();
  routes.for_each_range({}, [&](uint32_t range_index) {
    if (routes.get_route(range_index).head_connection != ConnectionId{}) return;
    send_request(make_commit_request(routes.get_map().ranges[range_index].arc));
  });
}

}  // namespace chainps
