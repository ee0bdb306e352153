#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "etcd/keyspace.h"

namespace chainps {

/// Returns a new random value for kEtcdGenerationKey.
std::string make_generation_token();

/// The generation of etcd's records on which the threads of one manager work. Thread-safe.
///
/// Invariant: a process reads and writes only the records of the generation that it first saw. It would otherwise take
/// a restored cluster for a rollback of its own, and write the replaced map and catalog back.
class EtcdGeneration {
 public:
  /// Stands for the first generation that pin_token() finds.
  EtcdGeneration() = default;
  /// An empty `token` stands for an etcd without one.
  explicit EtcdGeneration(std::string token) : token_(std::move(token)) {}

  /// Returns the token. The first call reads it, or creates it in a new etcd. Throws kUnavailable.
  std::string pin_token(EtcdKeyspace& keyspace);
  [[nodiscard]] std::optional<std::string> get_token() const;

 private:
  mutable std::mutex mutex_;
  std::optional<std::string> token_;
};

}  // namespace chainps
