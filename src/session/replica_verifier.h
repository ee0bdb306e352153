#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "session/range_call.h"
#include "session/router.h"

namespace chainps {

struct RangeVerification {
  RangeId range{};
  size_t member_count = 0;  // The fewest replicas that any part of the scan compared.
  uint64_t row_count = 0;   // The scan stops at the first difference.
  bool is_identical = true;
};

/// Waits until earlier pushes are applied, then compares the members of every range. Each part of the scan is a log
/// entry, which all members evaluate at the same index, so training and failovers may continue meanwhile.
class ReplicaVerifier {
 public:
  /// Receives the ranges in ring order. It must not destroy the verifier.
  using ResultHandler = std::function<void(const Status&, const std::vector<RangeVerification>&)>;

  ReplicaVerifier(Transport& transport, const std::vector<std::string>& manager_addresses, ResultHandler handler);
  ~ReplicaVerifier();

  /// Increases while the verification makes progress.
  [[nodiscard]] uint64_t get_digest_count() const { return digest_count_; }
  [[nodiscard]] const ManagerCaller& get_managers() const { return managers_; }

 private:
  class RangeScan;

  void start_barrier(Transport& transport, const ClusterMap& map);
  void start_scans(Arc arc);
  void finish_scan(Arc arc, RangeVerification result);
  void finish_verification(const Status& status);

  ResultHandler handler_;
  ManagerCaller managers_;
  std::unique_ptr<Router> router_;
  std::unique_ptr<BarrierCall> barrier_;
  std::map<Arc, std::unique_ptr<RangeScan>> scans_;
  std::map<Arc, RangeVerification> results_;
  uint64_t digest_count_ = 0;
};

}  // namespace chainps
