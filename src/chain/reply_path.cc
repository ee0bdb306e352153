#include "chain/reply_path.h"

#include "base/check.h"
#include "base/test_hooks.h"

namespace chainps {

ReplyPath::ReplyPath(const ServerContext& server, const RangeConfig& config, Link* predecessor, Link* successor)
    : server_(server),
      messages_{config.id, config.epoch},
      arc_(config.arc),
      predecessor_(predecessor),
      successor_(successor),
      local_exit_{static_cast<uint32_t>(std::ranges::find(config.members, server.id) - config.members.begin()),
                  server.thread_index},
      head_exit_{0, config.get_thread_index(server.map.find_server(config.members.front())->info)} {}

GatewayAddress ReplyPath::find_exit(const RequestHeader& request) const {
  if (const auto gateway = request.get_gateway()) return *gateway;
  const std::optional<uint32_t> thread_index = server_.clients.find_thread(request.client);
  return thread_index ? GatewayAddress{get_member_index(), *thread_index} : head_exit_;
}

Link* ReplyPath::find_link_toward(const GatewayAddress& exit) const {
  if (exit.member_index == get_member_index()) return nullptr;
  return exit.member_index < get_member_index() ? predecessor_ : successor_;
}

bool ReplyPath::is_congested(const Link& link) const {
  return link.get_queued_bytes() > server_.account.get_relay_budget();
}

bool ReplyPath::is_congested(const RequestHeader& request) const {
  const GatewayAddress exit = find_exit(request);
  if (const Link* link = find_link_toward(exit)) return is_congested(*link);
  return server_.gateway.is_congested(exit.thread_index, request.client);
}

bool ReplyPath::is_responder(const RequestHeader& request) const {
  if (request.operation == Operation::kDigest) return true;
  const std::optional<GatewayAddress> gateway = request.get_gateway();
  return gateway ? gateway->member_index == get_member_index() : successor_ == nullptr;
}

void ReplyPath::answer_entry(RangeLog& log, const Buffer& entry, const Outcome& outcome) const {
  const auto& request = get_header<RequestHeader>(entry);
  // A reply reflects the state at its entry's index, so it does not depend on which member sends it.
  CHAINPS_CHECK(request.index == log.get_applied_index());
  if ((request.flags & kNoReply) != 0) return;
  if (request.get_gateway() && request.operation != Operation::kDigest) record_probe("relayed_reply");
  if (request.is_merged()) {
    for (const Buffer& fragment : list_merged_fragments(entry)) {
      send_reply(get_header<RequestHeader>(fragment), encode_reply(fragment, outcome));
    }
    return;
  }
  const bool reads_rows =
      request.operation == Operation::kPull || (request.operation == Operation::kStage && count_read_bytes(entry) > 0);
  const bool is_refused = reads_rows && is_congested(request);
  send_reply(request, is_refused ? encode_reply(entry, {ReplyCode::kRetry})
                                 : log.get_state().answer_entry(entry, outcome, server_.id));
}

void ReplyPath::refuse_request(const Buffer& request, const Outcome& outcome) const {
  send_reply(get_header<RequestHeader>(request), server_.clients.build_refusal(request, outcome));
}

void ReplyPath::report_later_push(const RequestHeader& request, Duration start_time) const {
  ReplyHeader header = make_reply_header(request, ReplyCode::kLaterPush);
  header.index = kNoLogIndex;
  send_reply(request, encode_frame(header, start_time));
}

void ReplyPath::request_owner_probe(const RequestHeader& fragment) const {
  ReplyHeader header = make_reply_header(fragment, ReplyCode::kProbeOwner);
  header.index = kNoLogIndex;
  send_reply(fragment, encode_frame(header, fragment.worker));
}

void ReplyPath::handle_relayed_reply(const Buffer& message) const {
  const Buffer reply = get_chain_body(message);
  if (reply.size() < sizeof(ReplyHeader)) return;
  route_reply(std::bit_cast<GatewayAddress>(get_header<ChainHeader>(message).index), reply);
}

void ReplyPath::route_reply(const GatewayAddress& exit, const Buffer& reply) const {
  Link* link = find_link_toward(exit);
  if (link == nullptr) return server_.gateway.send_reply(exit.thread_index, reply);
  record_probe("reply_sent_along_chain");
  // Invariant: no reply is dropped. One without rows needs no limit, because a client has few requests pending.
  const Buffer frame = is_read_reply(reply) && is_congested(*link) ? make_retry_reply(reply) : reply;
  link->send_frame(messages_.build_message(FrameType::kRelayedReply, std::bit_cast<LogIndex>(exit), frame.get_bytes()));
}

}  // namespace chainps
