#include "shared_session/rank_authentication.h"

#include <openssl/crypto.h>

#include "wire/codec.h"

namespace chainps {
namespace {

struct ProofInput {
  std::string purpose = "shared session";  // Keeps the proofs apart from those of net/handshake.h.
  Prover prover{};
  RankTranscript transcript;
};

}  // namespace

Nonce generate_nonce() {
  const Secret bytes = generate_secret();
  return {bytes.begin(), bytes.end()};
}

Proof compute_proof(const Secret& secret, Prover prover, const RankTranscript& transcript) {
  const ProofInput input{.prover = prover, .transcript = transcript};
  std::vector<std::byte> message(get_encoded_size(input));
  encode_value(input, message.data());
  const Secret digest = compute_hmac(secret, message);
  return {digest.begin(), digest.end()};
}

bool is_valid_proof(const Proof& proof, const Secret& secret, Prover prover, const RankTranscript& transcript) {
  const Proof expected_proof = compute_proof(secret, prover, transcript);
  return proof.size() == expected_proof.size() && CRYPTO_memcmp(proof.data(), expected_proof.data(), proof.size()) == 0;
}

}  // namespace chainps
