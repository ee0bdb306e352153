#pragma once

#include <functional>
#include <string>
#include <vector>

#include "chainps/status.h"

namespace chainps {

/// A linearizable store of binary records. An absent record has the empty value.
///
/// Each callback runs exactly once and within a bounded time, on the caller's event loop but never inside the call. Any
/// that are pending when the caller is destroyed must be discarded.
class ConfigStore {
 public:
  /// `value` is the record's value after the operation, unless `status` is kUnavailable.
  using Callback = std::function<void(const Status& status, const std::string& value)>;

  virtual ~ConfigStore() = default;

  /// The status is kOk or kUnavailable.
  virtual void read_record(const std::string& key, Callback callback) = 0;
  /// The status is kOk if the record had `expected_value` and now has `new_value`, kConflict if it now has another
  /// value, and kUnavailable if that is unknown. Only kOk is a definite outcome: otherwise the swap may have happened
  /// in an attempt whose response was lost, and after kUnavailable it may still happen.
  ///
  /// It compares values rather than revisions, because a store that was rolled back reissues revisions.
  virtual void compare_and_swap(const std::string& key, std::string expected_value, std::string new_value,
                                Callback callback) = 0;
  /// Returns the addresses of the members that do not answer.
  [[nodiscard]] virtual std::vector<std::string> list_silent_members() const { return {}; }
};

}  // namespace chainps
