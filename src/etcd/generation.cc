#include "etcd/generation.h"

#include "base/error.h"
#include "os/random_id.h"

namespace chainps {

std::string make_generation_token() { return fmt::format("{:016x}", generate_random_id()); }

std::string EtcdGeneration::pin_token(EtcdKeyspace& keyspace) {
  if (const auto token = get_token()) return *token;
  std::string token = keyspace.read_value(kEtcdGenerationKey);
  if (token.empty()) {
    token = make_generation_token();
    if (auto result = keyspace.compare_and_swap(kEtcdGenerationKey, "", token); !result.has_swapped)
      token = std::move(result.current_value);
  }
  const std::scoped_lock lock(mutex_);
  if (!token_) token_ = std::move(token);
  return *token_;
}

std::optional<std::string> EtcdGeneration::get_token() const {
  const std::scoped_lock lock(mutex_);
  return token_;
}

}  // namespace chainps
