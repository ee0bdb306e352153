#include "etcd/stop_token.h"

#include "net/event_loop.h"
#include "os/random_id.h"
#include "wire/codec.h"

namespace chainps {
namespace {

constexpr Duration kTokenExchangeTimeout = 2s;
constexpr Duration kProofTimeout = 5s;

/// The request replaces the token that a manager holds for a member. The response has the earlier one.
struct StopTokenExchange {
  static constexpr FrameType kType = FrameType::kStopTokenExchange;
  uint64_t member_index = 0;
  uint64_t token = 0;
};

/// Returns the earlier tokens of those of `manager_indexes` that answer.
std::map<size_t, uint64_t> exchange_tokens(const ClusterFile& cluster, const std::vector<size_t>& manager_indexes,
                                           const StopTokenExchange& request) {
  struct Collector final : ConnectionHandler {
    void handle_frame(ConnectionId connection, Buffer frame) override {
      const auto entry = pending_indexes.extract(connection);
      if (const auto response = decode_message<StopTokenExchange>(frame); entry && response)
        tokens[entry.mapped()] = response->token;
    }
    void handle_close(ConnectionId connection, CloseReason /*reason*/) override { pending_indexes.erase(connection); }

    std::map<ConnectionId, size_t> pending_indexes;
    std::map<size_t, uint64_t> tokens;
  } collector;
  if (manager_indexes.empty()) return {};
  EventLoop loop(cluster.read_credentials());
  for (const size_t index : manager_indexes) {
    const ConnectionId connection = loop.open_connection({cluster.managers[index]}, collector);
    collector.pending_indexes[connection] = index;
    loop.send_frame(connection, encode_message(request));
  }
  const TimePoint deadline = TimePoint::clock::now() + kTokenExchangeTimeout;
  while (!collector.pending_indexes.empty() && TimePoint::clock::now() < deadline) loop.run_iteration(50ms);
  return collector.tokens;
}

}  // namespace

void StopTokenHolder::handle_frame(ConnectionId connection, Buffer frame) {
  std::optional<StopTokenExchange> exchange;
  if (get_frame_type(frame) == StopTokenExchange::kType) exchange = decode_message<StopTokenExchange>(frame);
  if (!exchange || exchange->member_index >= tokens_.size()) return next_.handle_frame(connection, std::move(frame));
  std::swap(exchange->token, tokens_[exchange->member_index]);
  transport_.send_frame(connection, encode_message(*exchange));
}

void deposit_stop_token(const ClusterFile& cluster, size_t member_index, const EtcdDirectory& directory) {
  std::vector<size_t> other_indexes;
  for (size_t index = 0; index < std::min(cluster.managers.size(), cluster.etcd_peers.size()); ++index) {
    if (index != member_index) other_indexes.push_back(index);
  }
  EtcdStopToken token{generate_random_id()};
  for (const auto& entry : exchange_tokens(cluster, other_indexes, {member_index, token.value}))
    token.holder_indexes.push_back(entry.first);
  if (!token.holder_indexes.empty()) directory.write_stop_token(token);
}

StopTokenCollector::StopTokenCollector(const ClusterFile& cluster, size_t member_index, const EtcdDirectory& directory)
    : cluster_(cluster), member_index_(member_index), token_(directory.take_stop_token()) {}

StopProof StopTokenCollector::collect_proof(const EtcdMemberReports& reports) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < std::min(cluster_.managers.size(), reports.size()); ++index) {
    if (index != member_index_ && reports[index].phase != EtcdMemberPhase::kUnreachable &&
        !returned_tokens_.contains(index))
      indexes.push_back(index);
  }
  returned_tokens_.merge(exchange_tokens(cluster_, indexes, {member_index_}));

  const EtcdDirectoryState& state = reports[member_index_].directory;
  if (token_.value == 0 || !state.has_data() || state.is_copy || state.failed_start_count > 0) return StopProof::kNone;
  // Another waiting member may decide from this one's report that it is the only one to start.
  if (std::ranges::count(reports, EtcdMemberPhase::kWaiting, &EtcdMemberReport::phase) > 1) return StopProof::kNone;
  bool have_all_answered = true;
  size_t voter_count = 1;
  for (const size_t index : token_.holder_indexes) {
    if (!returned_tokens_.contains(index)) {
      have_all_answered = false;
      continue;
    }
    if (returned_tokens_.at(index) != token_.value) return StopProof::kNone;
    const EtcdMemberReport& holder = reports[index];
    if (holder.phase == EtcdMemberPhase::kVoter && holder.directory.log.cluster_id == state.log.cluster_id)
      ++voter_count;
  }
  if (have_all_answered && 2 * voter_count > reports.size()) return StopProof::kValid;
  return TimePoint::clock::now() - start_time_ < kProofTimeout ? StopProof::kPending : StopProof::kNone;
}

}  // namespace chainps
