#include "shared_session/rendezvous.h"

namespace chainps {
namespace {

void refuse_peer(LocalChannel& channel, Status status) {
  channel.send_message(RankResponse{.id = RankResponse::kOpenId, .status = std::move(status)});
  channel.close_socket();
}

std::string describe_hello(const RankHello& hello) {
  return fmt::format("worker_id={:?}, ranks_per_session={}, atomicity={:?}, bfloat16={}, max_pending_steps{}0",
                     hello.worker_name, hello.rank_count, hello.atomicity == Atomicity::kPush ? "push" : "range",
                     hello.bfloat16, hello.has_pending_steps ? ">" : "=");
}

}  // namespace

Rendezvous::Rendezvous(EventLoop& loop, const Secret& secret, std::string name, RankHello own_hello, Handlers handlers)
    : loop_(loop),
      secret_(secret),
      name_(std::move(name)),
      own_hello_(std::move(own_hello)),
      handlers_(std::move(handlers)),
      ranks_(own_hello_.rank_count),
      listen_timer_(loop, [this] { start_listening(); }) {
  listen_timer_.fire_within(0s);
}

std::vector<uint32_t> Rendezvous::list_missing_ranks() const {
  std::vector<uint32_t> missing_ranks;
  for (uint32_t rank = 0; rank < ranks_.size(); ++rank) {
    if (ranks_[rank] == nullptr) missing_ranks.push_back(rank);
  }
  return missing_ranks;
}

void Rendezvous::start_listening() try {
  LocalSocket listener = LocalSocket::listen_on(name_);
  if (!listener.is_open()) return listen_timer_.fire_within(kRendezvousRetryInterval);
  listener_watch_ = loop_.watch_descriptor(listener.get_descriptor(), [this] { accept_peer(); });
  listener_ = std::move(listener);
} catch (const Error& error) {
  handlers_.handle_failure(error.get_status());
}

void Rendezvous::stop_listening() {
  if (is_listening()) loop_.remove_watch(listener_watch_);
  listener_ = {};
}

void Rendezvous::accept_peer() try {
  peers_.remove_if([](const Peer& peer) { return !peer.channel || !peer.channel->is_open(); });
  LocalSocket socket = listener_.accept_connection();
  if (!socket.is_open() || !socket.is_peer_same_user()) return;
  Peer& peer = peers_.emplace_back(Peer{.transcript = {.rank_address = socket.get_peer_name()}});
  const auto handle_message = [this, &peer](std::span<const std::byte> message) {
    if (!peer.rank) return handle_hello(peer, message);
    if (!is_complete_) throw_error(StatusCode::kInvalidArgument, "a request precedes the start of the session");
    handlers_.handle_message(*peer.rank, message);
  };
  peer.channel = std::make_unique<LocalChannel>(loop_, std::move(socket), handle_message,
                                                [this, &peer](const std::string& cause) { handle_close(peer, cause); });
} catch (const Error& error) {
  stop_listening();
  handlers_.handle_failure(error.get_status());
}

void Rendezvous::send_challenge(Peer& peer, const RankHello& hello) const {
  peer.transcript.rank_nonce = hello.nonce;
  peer.transcript.host_nonce = generate_nonce();
  peer.channel->send_message(RankResponse{.id = RankResponse::kChallengeId,
                                          .nonce = peer.transcript.host_nonce,
                                          .proof = compute_proof(secret_, Prover::kHost, peer.transcript)});
}

Status Rendezvous::check_hello(const Peer& peer, const RankHello& hello) const {
  if (!is_valid_proof(hello.proof, secret_, Prover::kRank, peer.transcript))
    return {StatusCode::kUnauthenticated, "local_rank 0 of the shared session has a different cluster secret"};
  if (describe_hello(hello) == describe_hello(own_hello_) && hello.local_rank < ranks_.size()) return {};
  return make_status(StatusCode::kInvalidArgument,
                     "the ranks of a shared session must have equal options, got {} on local_rank 0 and {} on "
                     "local_rank {}",
                     describe_hello(own_hello_), describe_hello(hello), hello.local_rank);
}

void Rendezvous::handle_hello(Peer& peer, std::span<const std::byte> message) {
  const std::optional<RankHello> hello = decode_value<RankHello>(message);
  if (!hello || hello->protocol_version != kProtocolVersion) {
    return refuse_peer(*peer.channel, {StatusCode::kInvalidArgument,
                                       "the ranks of a shared session must use the same release of chainps"});
  }
  if (peer.transcript.host_nonce.empty()) return send_challenge(peer, *hello);
  if (Status status = check_hello(peer, *hello); !status.is_ok()) return refuse_peer(*peer.channel, std::move(status));
  if (const Peer* predecessor = std::exchange(ranks_[hello->local_rank], &peer)) {
    refuse_peer(*predecessor->channel,
                make_status(StatusCode::kSuperseded, "a newer client has connected with worker_id={:?}, local_rank={}",
                            hello->worker_name, hello->local_rank));
  }
  peer.rank = hello->local_rank;
  if (!list_missing_ranks().empty()) return;
  is_complete_ = true;
  stop_listening();
  for (Peer& other : peers_) {
    if (!other.rank && other.channel) other.channel->close_socket();  // It tries again, for the next host.
  }
  handlers_.handle_completion();
}

void Rendezvous::handle_close(const Peer& peer, const std::string& cause) {
  if (!peer.rank) return;
  if (is_complete_) return handlers_.handle_close(*peer.rank, cause);
  ranks_[*peer.rank] = nullptr;
}

}  // namespace chainps
