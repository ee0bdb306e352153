#pragma once

#include "chain/server_context.h"

namespace chainps {

/// Carries the replies of one member, in one epoch, to their clients. A reply leaves the chain at its request's
/// gateway. Without one, it leaves here or, if the client is not connected here, at the head.
class ReplyPath {
 public:
  /// The links are null at the ends of the chain, and outlive this object.
  ReplyPath(const ServerContext& server, const RangeConfig& config, Link* predecessor, Link* successor);

  [[nodiscard]] const Arc& get_arc() const { return arc_; }
  /// Whether this member answers `request` when it applies it.
  [[nodiscard]] bool is_responder(const RequestHeader& request) const;

  /// Answers the requests of `entry`, which `log` has just applied with `outcome`.
  void answer_entry(RangeLog& log, const Buffer& entry, const Outcome& outcome) const;
  /// Head only. Answers a request without an entry of the log.
  void refuse_request(const Buffer& request, const Outcome& outcome) const;
  /// Head only. Sends kLaterPush to the client of `request`, which still needs an answer.
  void report_later_push(const RequestHeader& request, Duration start_time) const;
  /// Head only. Sends kProbeOwner to the gateway of the staged `fragment`.
  void request_owner_probe(const RequestHeader& fragment) const;
  /// `message` is a valid kRelayedReply from a neighbour.
  void handle_relayed_reply(const Buffer& message) const;

 private:
  [[nodiscard]] uint32_t get_member_index() const { return local_exit_.member_index; }
  /// Whether send_reply() would discard the rows of a reply, which then need not be read.
  [[nodiscard]] bool is_congested(const RequestHeader& request) const;
  void send_reply(const RequestHeader& request, const Buffer& reply) const { route_reply(find_exit(request), reply); }
  [[nodiscard]] GatewayAddress find_exit(const RequestHeader& request) const;
  /// Returns null if `exit` is at this member, or is beyond the tail.
  [[nodiscard]] Link* find_link_toward(const GatewayAddress& exit) const;
  [[nodiscard]] bool is_congested(const Link& link) const;
  void route_reply(const GatewayAddress& exit, const Buffer& reply) const;

  const ServerContext& server_;
  ChainMessageBuilder messages_;
  Arc arc_;
  Link* predecessor_;
  Link* successor_;
  GatewayAddress local_exit_;
  GatewayAddress head_exit_;
};

}  // namespace chainps
