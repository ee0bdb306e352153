#include "chain/link_set.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "base/units.h"
#include "wire/codec.h"

namespace chainps {
namespace {
constexpr Duration kThroughputTimeConstant = 2s;
/// Less traffic saturates no network, so a link that lags then is losing packets and must not pass for congested.
constexpr uint64_t kMinHeavyBytesPerSecond = 512 * kKiB;
constexpr Duration kHeavyTrafficRetention = 3 * kHeartbeatInterval;
constexpr Duration kMinNewSilence = kHeartbeatInterval + 5ms;
constexpr Duration kMaxNewSilence = 4 * kHeartbeatInterval;

bool is_acquired(const std::shared_ptr<Link>& link) { return link.use_count() > 1; }
}  // namespace

std::shared_ptr<Link>& LinkSet::find_or_create_link(const Key& key) {
  std::shared_ptr<Link>& link = links_[key];
  if (!link) link = std::make_shared<Link>(transport_);
  return link;
}

std::shared_ptr<Link> LinkSet::acquire_link(const ServerInfo& peer, uint32_t peer_thread_index,
                                            LinkDirection direction) {
  const std::shared_ptr<Link>& link = find_or_create_link({peer.id, peer_thread_index, direction});
  if (!is_acquired(link)) link->last_frame_time_ = transport_.get_time();
  if (direction == LinkDirection::kDownstream) link->endpoint_ = make_endpoint(peer, peer_thread_index);
  connect_link(peer.id, *link);
  return link;
}

void LinkSet::connect_link(ServerId peer, Link& link) {
  if (!link.endpoint_ || link.connection_ != ConnectionId{}) return;
  link.connection_ = transport_.open_connection(*link.endpoint_, *this);
  connections_[link.connection_] = &link;
  transport_.send_frame(link.connection_, encode_message(LinkHello{server_, thread_index_, peer, ++last_generation_}));
}

bool LinkSet::accept_link(ConnectionId connection, const LinkHello& hello) {
  if (hello.destination != server_) return false;
  Link& link = *find_or_create_link({hello.source, hello.source_thread_index, LinkDirection::kUpstream});
  if (hello.generation <= link.generation_) return false;
  disconnect_link(link);
  link.generation_ = hello.generation;
  link.connection_ = connection;
  connections_[connection] = &link;
  handle_open(connection);
  return true;
}

void LinkSet::disconnect_link(Link& link) {
  if (link.connection_ == ConnectionId{}) return;
  transport_.close_connection(link.connection_);
  handle_close(link.connection_, CloseReason::kOrderly);
}

void LinkSet::handle_open(ConnectionId connection) {
  Link& link = *connections_.at(connection);
  link.is_open_ = true;
  link.is_closed_ = false;
  transport_.set_send_mode(connection, SendMode::kChainLink);
  observer_.handle_link_open(link);
}

void LinkSet::handle_frame(ConnectionId connection, Buffer frame) {
  Link& link = *connections_.at(connection);
  link.last_frame_time_ = transport_.get_time();
  link.recent_bytes_ += frame.size();
  link.pacer_.record_frame(frame);
  const auto ping = decode_message<LinkPing>(frame);
  if (ping && !ping->is_receipt) link.peer_load_ = ping->load;
  if (!ping) {
    observer_.handle_link_frame(link, std::move(frame));
  } else if (ping->is_receipt) {
    record_probe("link_receipt");
  } else if (!ping->is_answer) {
    link.send_frame(encode_message(LinkPing{.is_answer = true, .load = server_load_}));
  } else if (const auto ping_time = std::exchange(link.unanswered_ping_time_, std::nullopt)) {
    link.round_trip_ = transport_.get_time() - *ping_time;
    link.path_.record_sample(link.round_trip_, transport_.get_path_statistics(connection), transport_.get_time());
  }
}

void LinkSet::handle_close(ConnectionId connection, CloseReason /*reason*/) {
  Link& link = *connections_.at(connection);
  connections_.erase(connection);
  link.connection_ = {};
  link.is_closed_ = true;
  link.path_ = {};
  link.unanswered_ping_time_.reset();
  if (std::exchange(link.is_open_, false)) observer_.handle_link_close(link);
}

void LinkSet::broadcast_frame(const Buffer& frame) {
  for (const auto& [key, link] : links_) link->send_frame(frame);
}

void LinkSet::handle_tick(Duration pause) {
  const TimePoint now = transport_.get_time();
  const TimePoint previous_tick_time = std::exchange(tick_time_, now);
  const Duration elapsed = std::min(now - previous_tick_time, kThroughputTimeConstant);
  const uint64_t previous_bytes = std::exchange(transferred_bytes_, transport_.get_transferred_bytes());
  if (transferred_bytes_ - previous_bytes > kMinHeavyBytesPerSecond * (elapsed / 1us) / (1s / 1us))
    heavy_traffic_deadline_ = now + kHeavyTrafficRetention;
  for (const auto& [key, link] : links_) {
    link->recent_bytes_ -= link->recent_bytes_ * (elapsed / 1us) / (kThroughputTimeConstant / 1us);
    link->pacer_.handle_tick();
    if (!is_acquired(link)) {
      if (key.direction == LinkDirection::kDownstream) disconnect_link(*link);
      continue;
    }
    connect_link(key.peer, *link);
    if (!link->copy_queue_.ranks.empty()) {
      link->copy_queue_.unsent_bytes =
          link->get_queued_bytes() + transport_.get_path_statistics(link->connection_).unsent_bytes;
    }
    link->last_frame_time_ = std::min(now, link->last_frame_time_ + pause);
    if (auto& ping_time = link->unanswered_ping_time_) {
      ping_time = std::min(now, *ping_time + pause);
      monitor_unanswered_ping(*link, previous_tick_time);
    } else if (link->is_open_) {
      ping_time = now;
      link->received_bytes_.reset();
      link->send_frame(encode_message(LinkPing{.load = server_load_}));
    }
  }
  std::erase_if(
      links_, [](const auto& item) { return !is_acquired(item.second) && item.second->connection_ == ConnectionId{}; });
}

// Invariant: a link that delivers bytes is silent at neither end, or the managers would take a backlog for a cut. The
// pings of both ends wait behind that backlog, so its receiver counts incomplete frames, and tells the sender.
void LinkSet::monitor_unanswered_ping(Link& link, TimePoint previous_tick_time) {
  const PathStatistics statistics = transport_.get_path_statistics(link.connection_);
  transport_.expect_input(link.connection_);
  link.path_.record_unanswered_ping(transport_.get_time() - *link.unanswered_ping_time_, statistics);
  const std::optional<uint64_t> previous_bytes = std::exchange(link.received_bytes_, statistics.received_bytes);
  if (!previous_bytes || *previous_bytes == statistics.received_bytes) return;
  link.last_frame_time_ = std::max(link.last_frame_time_, previous_tick_time);
  link.send_frame(encode_message(LinkPing{.is_receipt = true}));
}

Duration LinkSet::get_backlog(const Link& link) const {
  const TimePoint now = transport_.get_time();
  if (now >= heavy_traffic_deadline_) return {};
  return std::max(Duration{}, link.get_lag(now) - (now - link.last_frame_time_));
}

Duration LinkSet::get_backlog() const {
  Duration backlog{};
  for (const auto& [key, link] : links_) {
    if (is_acquired(link)) backlog = std::max(backlog, get_backlog(*link));
  }
  return backlog;
}

bool LinkSet::has_newly_silent_link() const {
  if (is_bug_seeded("silence_is_reported_late")) return false;
  return std::ranges::any_of(links_, [now = transport_.get_time()](const auto& entry) {
    const Duration silence = now - entry.second->last_frame_time_;
    return is_acquired(entry.second) && silence >= kMinNewSilence && silence < kMaxNewSilence;
  });
}

std::vector<NeighbourSample> LinkSet::sample_neighbours() const {
  std::vector<NeighbourSample> samples;
  for (const auto& [key, link] : links_) {
    if (is_acquired(link) && link->is_open_ && link->peer_load_.min_lag > Duration{})
      samples.push_back({link->get_lag(transport_.get_time()), link->peer_load_});
  }
  return samples;
}

std::vector<LinkReport> LinkSet::build_reports() const {
  const TimePoint now = transport_.get_time();
  std::vector<LinkReport> reports;
  for (const auto& [key, link] : links_) {
    if (!is_acquired(link)) continue;
    reports.push_back({key.peer, now - link->last_frame_time_, link->get_lag(now),
                       link->recent_bytes_ / (kThroughputTimeConstant / 1s), link->is_closed_, link->path_.get_delay(),
                       link->path_.get_loss_ppm(now), get_backlog(*link)});
  }
  return reports;
}

}  // namespace chainps
