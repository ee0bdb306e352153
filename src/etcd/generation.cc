#include "etcd/generation.h"

#include "base/error.h"
#include "os/random_id.h"

namespace chainps {
namespace {
constexpr std::string_view kSuspendedPrefix = "suspended ";
}  // namespace

std::string make_generation_token(bool is_suspended) {
  return fmt::format("{}{:016x}", is_suspended ? kSuspendedPrefix : "", generate_random_id());
}

bool is_generation_suspended(std::string_view token) { return token.starts_with(kSuspendedPrefix); }

std::string EtcdGeneration::pin_token(EtcdKeyspace& keyspace) {
  if (const auto token = get_token()) return *token;
  std::string token = keyspace.read_value(kEtcdGenerationKey);
  if (token.empty()) {
    token = make_generation_token(/*is_suspended=*/false);
    if (auto result = keyspace.compare_and_swap(kEtcdGenerationKey, "", token); !result.has_swapped)
      token = std::move(result.current_value);
  }
  if (is_generation_suspended(token)) throw Error(StatusCode::kUnavailable, "a restore is replacing the cluster");
  const std::scoped_lock lock(mutex_);
  if (!token_) token_ = std::move(token);
  return *token_;
}

std::optional<std::string> EtcdGeneration::get_token() const {
  const std::scoped_lock lock(mutex_);
  return token_;
}

}  // namespace chainps
