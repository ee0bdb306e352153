#include "membership/store/owner_allocator.h"

#include "membership/store/stored_record.h"

namespace chainps {

void OwnerAllocator::allocate_owner(Callback callback) {
  waiting_.push_back(std::move(callback));
  if (waiting_.size() == 1) reserve_numbers();
}

void OwnerAllocator::load_highest_owner(Callback callback) {
  auto handle_record = [this, callback = std::move(callback), known_owner = registry_.get_highest_owner()](
                           const Status& status, const std::string& record) {
    OwnerNumber stored_owner = 0;
    const Status outcome = merge_record(status, record, stored_owner);
    if (outcome.is_ok() && stored_owner < known_owner) return allocate_owner(callback);
    callback(outcome, stored_owner);
  };
  store_.read_record(kOwnersKey, std::move(handle_record));
}

void OwnerAllocator::reserve_numbers() {
  // The random gap keeps the numbers unique even after a rollback of the store that this manager cannot detect.
  constexpr uint64_t kMaxGap = uint64_t{1} << 28;
  const OwnerNumber highest_owner =
      registry_.get_highest_owner() + transport_.generate_random() % kMaxGap + waiting_.size();
  store_.compare_and_swap(kOwnersKey, stored_record_, encode_record(highest_owner),
                          std::bind_front(&OwnerAllocator::handle_result, this, waiting_.size()));
}

Status OwnerAllocator::merge_record(const Status& status, const std::string& record, OwnerNumber& stored_owner) {
  if (Status outcome = decode_record(kOwnersKey, status, record, stored_owner); !outcome.is_ok()) return outcome;
  if (stored_owner == kOwnerDuringRestore) {
    if (registry_.get_highest_owner() == 0) return {StatusCode::kUnavailable, kUnfinishedRestoreMessage};
    stored_owner = 0;  // The store was rolled back to the time of the restore, which must not load its rows again.
  }
  stored_record_ = record;
  registry_.apply_update({.highest_owner = stored_owner});
  return {};
}

void OwnerAllocator::handle_result(size_t count, const Status& status, const std::string& record) {
  OwnerNumber stored_owner = 0;
  const Status outcome = merge_record(status, record, stored_owner);
  if (status.is_ok() || !outcome.is_ok()) {
    for (; count > 0; --count) {
      waiting_.front()(outcome, outcome.is_ok() ? stored_owner - count + 1 : 0);
      waiting_.pop_front();
    }
  }
  if (!waiting_.empty()) reserve_numbers();
}

}  // namespace chainps
