#include "session/commit_sender.h"

namespace chainps {
namespace {

constexpr Duration kCommitDelay = 1ms;
/// The request that carries a commit may still be cancelled or refused.
constexpr Duration kConfirmationInterval = 50ms;

Buffer make_commit_request(const Arc& arc) { return make_request({.operation = Operation::kCommit, .arc = arc}); }

/// Calls `visitor` with the configuration and progress of each range that has not confirmed the commit that it needs.
template <class Visitor>
void for_each_unconfirmed_range(RouteTable& routes, const Visitor& visitor) {
  routes.for_each_range({}, [&](uint32_t range_index) {
    const RangeProgress& progress = routes.get_route(range_index).progress;
    if (progress.confirmed_commit < progress.required_commit) visitor(routes.get_map().ranges[range_index], progress);
  });
}

}  // namespace

CommitSender::CommitSender(Router& router)
    : RequestGroup(router),
      timer_(router.get_transport(), [this] { send_commits(); }),
      reconnect_timer_(router.get_transport(), [this] { reconnect_heads(); }) {}

void CommitSender::require_commit(const Arc& arc) {
  RouteTable& routes = get_router().get_routes();
  routes.for_each_range(arc, [&](uint32_t range_index) {
    routes.get_route(range_index).progress.required_commit = get_router().get_commit().sequence;
  });
}

void CommitSender::schedule_commits() { timer_.fire_within(kCommitDelay); }

std::vector<Buffer> CommitSender::build_flush_requests() const {
  std::vector<Buffer> requests;
  for_each_unconfirmed_range(get_router().get_routes(), [&](const RangeConfig& range, const RangeProgress&) {
    requests.push_back(make_commit_request(range.arc));
  });
  return requests;
}

void CommitSender::send_commits() {
  if (get_router().is_stopped()) return;
  for_each_unconfirmed_range(get_router().get_routes(), [&](const RangeConfig& range, const RangeProgress& progress) {
    if (range.is_lost) return;
    if (progress.sent_commit < progress.required_commit) send_request(make_commit_request(range.arc));
    timer_.fire_within(kConfirmationInterval);
  });
}

void CommitSender::reconnect_heads() {
  if (get_router().is_stopped()) return;
  keep_heads_connected();
  cancel_requests();  // Otherwise they would accumulate while a range is unavailable.
  schedule_commits();
  RouteTable& routes = get_router().get_routes();
  routes.for_each_range({}, [&](uint32_t range_index) {
    if (routes.get_route(range_index).head_connection != ConnectionId{}) return;
    send_request(make_commit_request(routes.get_map().ranges[range_index].arc));
  });
}

}  // namespace chainps
