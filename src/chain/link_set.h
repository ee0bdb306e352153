#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <map>
#include <optional>
#include <vector>

#include "chain/copy_window.h"
#include "chain/link_pacer.h"
#include "chain/path_monitor.h"
#include "wire/chain_messages.h"
#include "wire/control_messages.h"
#include "wire/transport.h"

namespace chainps {

/// Where the peer of a link is. A server opens its downstream links and accepts its upstream links.
enum class LinkDirection : uint8_t { kUpstream, kDownstream };

struct NeighbourSample {
  Duration lag{};  // See LinkReport.
  ServerLoad load;
};

/// The connection to one neighbouring server thread, shared by all ranges that the two have in common.
class Link {
 public:
  explicit Link(Transport& transport) : transport_(transport) {}

  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] size_t get_queued_bytes() const { return transport_.get_queued_bytes(connection_); }
  [[nodiscard]] uint32_t get_protocol_version() const { return transport_.get_protocol_version(connection_); }
  [[nodiscard]] CopyQueue& get_copy_queue() { return copy_queue_; }
  /// Drops `frame` unless the link is open.
  void send_frame(Buffer frame) {
    if (!is_open_) return;
    recent_bytes_ += frame.size();
    copy_queue_.link_sent_bytes += frame.size();
    pacer_.record_frame(frame);
    const Duration write_interval = pacer_.get_write_interval(frame);
    transport_.send_paced_frame(connection_, std::move(frame), write_interval);
  }

 private:
  friend class LinkSet;

  [[nodiscard]] Duration get_lag(TimePoint now) const {
    return std::max(round_trip_, now - unanswered_ping_time_.value_or(now));
  }

  Transport& transport_;
  std::optional<Endpoint> endpoint_;  // Of a downstream link.
  ConnectionId connection_{};
  uint64_t generation_ = 0;
  bool is_open_ = false;
  bool is_closed_ = false;  // Unlike !is_open_, false during the first attempt to connect.
  TimePoint last_frame_time_;
  std::optional<TimePoint> unanswered_ping_time_;
  std::optional<uint64_t> received_bytes_;  // At the last tick, if the same ping was unanswered then.
  Duration round_trip_{};
  uint64_t recent_bytes_ = 0;  // Sent and received. Decays exponentially.
  PathMonitor path_;           // Of `connection_`.
  LinkPacer pacer_;
  CopyQueue copy_queue_;
  ServerLoad peer_load_;
};

class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  virtual void handle_link_open(Link& link) = 0;
  /// Frames in flight in either direction may have been lost.
  virtual void handle_link_close(Link& link) = 0;
  virtual void handle_link_frame(Link& link, Buffer frame) = 0;
};

/// Opens, accepts, reconnects and monitors the links of one server thread.
class LinkSet final : public ConnectionHandler {
 public:
  LinkSet(Transport& transport, LinkObserver& observer, ServerId server, uint32_t thread_index)
      : transport_(transport), observer_(observer), server_(server), thread_index_(thread_index) {}

  /// The link stays connected and monitored while a caller holds it.
  std::shared_ptr<Link> acquire_link(const ServerInfo& peer, uint32_t peer_thread_index, LinkDirection direction);
  /// Takes over an accepted connection, whose later events the caller passes on. Returns false for a stale hello.
  bool accept_link(ConnectionId connection, const LinkHello& hello);
  [[nodiscard]] bool has_connection(ConnectionId connection) const { return connections_.contains(connection); }

  /// A link that is still held opens again.
  void disconnect_link(Link& link);
  void broadcast_frame(const Buffer& frame);
  /// Pings, reconnects and closes unused links. This thread did not run for the last `pause`.
  void handle_tick(Duration pause);
  [[nodiscard]] std::vector<LinkReport> build_reports() const;
  /// The longest LinkReport::backlog.
  [[nodiscard]] Duration get_backlog() const;
  /// Whether a peer has been silent for longer than its pings explain, but not for long.
  [[nodiscard]] bool has_newly_silent_link() const;
  /// Later pings and answers carry `load`.
  void set_server_load(const ServerLoad& load) { server_load_ = load; }
  /// Returns a sample for each open link whose peer reports its load.
  [[nodiscard]] std::vector<NeighbourSample> sample_neighbours() const;

  void handle_open(ConnectionId connection) override;
  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;

 private:
  struct Key {
    ServerId peer{};
    uint32_t peer_thread_index = 0;
    LinkDirection direction{};

    auto operator<=>(const Key&) const = default;
  };

  std::shared_ptr<Link>& find_or_create_link(const Key& key);
  void connect_link(ServerId peer, Link& link);
  void monitor_unanswered_ping(Link& link, TimePoint previous_tick_time);
  [[nodiscard]] Duration get_backlog(const Link& link) const;

  Transport& transport_;
  LinkObserver& observer_;
  ServerId server_;
  uint32_t thread_index_;
  uint64_t last_generation_ = 0;
  ServerLoad server_load_;
  TimePoint tick_time_;
  uint64_t transferred_bytes_ = 0;  // Of the whole thread, at the last tick.
  TimePoint heavy_traffic_deadline_;
  std::map<Key, std::shared_ptr<Link>> links_;
  boost::unordered_flat_map<ConnectionId, Link*> connections_;
};

}  // namespace chainps
