#pragma once

#include <deque>
#include <functional>
#include <string>

#include "membership/store/config_store.h"
#include "wire/registry.h"
#include "wire/transport.h"

namespace chainps {

/// Issues owner numbers. All requests that arrive during one compare-and-swap share the next one.
class OwnerAllocator {
 public:
  using Callback = std::function<void(const Status& status, OwnerNumber owner)>;

  OwnerAllocator(Transport& transport, ConfigStore& store, Registry& registry)
      : transport_(transport), store_(store), registry_(registry) {}

  /// On success, `owner` is higher than every number that any manager issued before this call.
  void allocate_owner(Callback callback);
  /// Adds the stored number to the registry, and raises the record if it was rolled back.
  void load_highest_owner(Callback callback);

 private:
  void reserve_numbers();
  Status merge_record(const Status& status, const std::string& record, OwnerNumber& stored_owner);
  void handle_result(size_t count, const Status& status, const std::string& record);

  Transport& transport_;
  ConfigStore& store_;
  Registry& registry_;
  std::deque<Callback> waiting_;  // A swap is in flight while this is not empty.
  std::string stored_record_;
};

}  // namespace chainps
