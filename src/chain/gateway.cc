#include "chain/gateway.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace chainps {
namespace {

/// A range that stalls delays the other replies of its group by at most this many heartbeat intervals.
constexpr uint32_t kGroupTimeoutTicks = 3;
/// These bound the replies that a thread holds for one client.
constexpr size_t kMaxGroupsPerClient = 64;
constexpr size_t kMaxGroupReplyBytes = 128 * kKiB;
/// A head repeats kProbeOwner every OwnerProber::kInterval for as long as it awaits the commit.
constexpr Duration kAwaitedOwnerLifetime = 400ms;

}  // namespace

Gateway::Gateway(Transport& transport, ClientRegistry& clients, SiblingThreads& siblings, uint32_t thread_index,
                 RequestSink handle_local_request)
    : transport_(transport),
      clients_(clients),
      siblings_(siblings),
      thread_index_(thread_index),
      handle_local_request_(std::move(handle_local_request)) {}

void Gateway::adopt_map(const ClusterMap& map, const ServerInfo& server) {
  map_version_ = map.version;
  std::vector<std::pair<RangeId, HeldRange>> ranges;
  for (const RangeConfig& range : map.ranges) {
    if (range.has_member(server.id))
      ranges.emplace_back(range.id, HeldRange{range.epoch, range.get_thread_index(server)});
  }
  ranges_ = {ranges.begin(), ranges.end()};

  // A new epoch drops the requests that were being relayed, so their clients must learn of it.
  for (auto& [client, groups] : std::exchange(groups_, {})) {
    for (Group& group : groups) release_replies(group);
    transport_.send_frame(groups.back().connection, encode_message(MapNotice{map_version_}));
  }
}

void Gateway::handle_request(ConnectionId connection, Buffer request) {
  auto& header = get_header<RequestHeader>(request);
  const auto range = ranges_.find(header.range);
  if (range != ranges_.end() && header.epoch < range->second.epoch) {
    transport_.send_frame(connection, encode_message(MapNotice{map_version_}));
  }
  if (const std::optional<GatewayAddress> address = header.get_gateway()) {
    header.set_gateway(GatewayAddress{address->member_index, thread_index_});
    add_to_group(connection, header);
  }
  if (range == ranges_.end() || range->second.thread_index == thread_index_) {
    handle_local_request_(std::move(request));
  } else if (!siblings_.try_send_frame(range->second.thread_index, request)) {
    send_reply(thread_index_, clients_.build_refusal(request, {ReplyCode::kRetry}));
  }
}

void Gateway::add_to_group(ConnectionId connection, const RequestHeader& request) {
  Groups& groups = groups_[request.client];
  auto group = std::ranges::find_if(
      groups, [&](const Group& other) { return other.expects_requests && other.connection == connection; });
  if (group == groups.end()) {
    if (groups.size() == kMaxGroupsPerClient) return;
    group = groups.insert(groups.end(), {connection});
  }
  group->expects_requests = (request.flags & kGroupContinues) != 0;
  group->unanswered_request_ids.push_back(request.request_id);
}

void Gateway::send_reply(uint32_t thread_index, const Buffer& reply) {
  if (thread_index != thread_index_) {
    siblings_.send_reply(thread_index, reply);
  } else if (const auto& header = get_header<ReplyHeader>(reply); header.code == ReplyCode::kProbeOwner) {
    if (const auto worker = decode_value<WorkerId>(get_body<ReplyHeader>(reply)))
      awaited_owners_[header.client] = {*worker, transport_.get_time() + kAwaitedOwnerLifetime};
  } else if (!try_collect_reply(reply)) {
    clients_.try_send_reply(reply);
  }
}

void Gateway::request_owner_probe(uint32_t thread_index, ClientId client, WorkerId worker) {
  record_probe("owner_probe_of_sibling_thread");
  send_reply(thread_index, encode_frame(make_reply_header({.client = client}, ReplyCode::kProbeOwner), worker));
}

bool Gateway::try_pass_commit(const CommitNotice& notice) {
  const auto range = notice.ranges.empty() ? ranges_.end() : ranges_.find(notice.ranges.front());
  if (range == ranges_.end() || range->second.thread_index == thread_index_) return false;
  siblings_.try_send_frame(range->second.thread_index, encode_message(notice));  // Any fault may lose a notice.
  return true;
}

bool Gateway::try_collect_reply(const Buffer& reply) {
  const auto& header = get_header<ReplyHeader>(reply);
  const auto client = groups_.find(header.client);
  if (client == groups_.end() || header.code == ReplyCode::kLaterPush) return false;
  Groups& groups = client->second;
  for (auto group = groups.begin(); group != groups.end(); ++group) {
    auto& request_ids = group->unanswered_request_ids;
    const auto request_id = std::ranges::find(request_ids, header.request_id);
    if (request_id == request_ids.end()) continue;
    request_ids.erase(request_id);
    group->replies.push_back(reply);
    group->reply_bytes += reply.size();

    const bool is_complete = request_ids.empty() && !group->expects_requests;
    if (!is_complete && header.code == ReplyCode::kOk && group->reply_bytes < kMaxGroupReplyBytes) return true;
    if (group->replies.size() > 1) record_probe("grouped_replies");
    release_replies(*group);
    if (is_complete) groups.erase(group);
    if (groups.empty()) groups_.erase(client);
    return true;
  }
  return false;
}

void Gateway::release_replies(Group& group) {
  clients_.send_replies(group.connection, {group.replies.data(), group.replies.size()});
  group.replies.clear();
  group.reply_bytes = 0;
}

void Gateway::handle_tick() {
  for (auto& [client, groups] : groups_) {
    for (Group& group : groups) ++group.tick_count;
    while (!groups.empty() && groups.front().tick_count >= kGroupTimeoutTicks) {
      record_probe("group_timed_out");
      release_replies(groups.front());
      groups.erase(groups.begin());
    }
  }
  erase_if(groups_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(awaited_owners_,
                [this](const auto& entry) { return entry.second.expiry_time < transport_.get_time(); });
}

}  // namespace chainps
