#pragma once

#include <string>
#include <vector>

#include "net/credentials.h"

// A rank and its host prove the cluster's secret to each other, because the Unix user does not imply it: containers
// may share a user and a network namespace, but not their mounted secrets.
//
//     rank -> host   RankHello with the rank's nonce
//     host -> rank   RankResponse::kChallengeId with the host's nonce and proof
//     rank -> host   RankHello with the rank's proof
namespace chainps {

using Nonce = std::vector<uint8_t>;
using Proof = std::vector<uint8_t>;

enum class Prover : uint8_t { kHost, kRank };

/// What both proofs of one connection cover.
struct RankTranscript {
  Nonce rank_nonce;
  Nonce host_nonce;
  /// The name of the rank's socket. A process that relays between two connections cannot have it too.
  std::string rank_address;
};

Nonce generate_nonce();
Proof compute_proof(const Secret& secret, Prover prover, const RankTranscript& transcript);
bool is_valid_proof(const Proof& proof, const Secret& secret, Prover prover, const RankTranscript& transcript);

}  // namespace chainps
