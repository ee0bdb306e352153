#include "membership/owner_allocator.h"

#include <gmock/gmock.h>

#include "membership/stored_record.h"
#include "unit/membership/fake_store.h"

namespace chainps {
namespace {

using testing::ElementsAre;

struct OwnerAllocatorTest : testing::Test {
  void allocate_owners(OwnerAllocator& allocator, int count) {
    for (int index = 0; index < count; ++index) {
      allocator.allocate_owner([this](const Status& status, OwnerNumber owner) {
        last_status = status;
        owners.push_back(owner);
      });
    }
  }

  FakeStore store;
  Registry first_registry;
  Registry second_registry;
  OwnerAllocator first{store, first_registry};
  OwnerAllocator second{store, second_registry};
  std::vector<OwnerNumber> owners;
  Status last_status;
};

TEST_F(OwnerAllocatorTest, CompetingManagersIssueIncreasingNumbersInFewSwaps) {
  allocate_owners(first, 4000);
  allocate_owners(second, 4000);
  store.run_operations();
  ASSERT_EQ(owners.size(), 8000);
  for (size_t index = 0; index < owners.size(); ++index) ASSERT_EQ(owners[index], index + 1);
  EXPECT_LE(store.operation_count, 5);
}

TEST_F(OwnerAllocatorTest, SkipsTheNumbersOfAnAmbiguousSwap) {
  for (const bool loses_responses : {true, false}) {
    store.loses_responses = loses_responses;
    allocate_owners(first, 1);
    store.run_operations();
  }
  EXPECT_THAT(owners, ElementsAre(0, 2));
}

TEST_F(OwnerAllocatorTest, ContinuesFromTheRegistryAfterAWipe) {
  first_registry.apply_update({.highest_owner = 41});
  allocate_owners(first, 1);
  store.run_operations();
  EXPECT_THAT(owners, ElementsAre(42));
}

TEST_F(OwnerAllocatorTest, LeavesARecordOfAnotherFormatUnchanged) {
  std::string record = encode_record(OwnerNumber{5});
  record[0] = 9;
  store.records[kOwnersKey] = record;
  allocate_owners(first, 1);
  store.run_operations();
  EXPECT_EQ(last_status.message, "etcd record 'owners' has format version 9, expected 1");
  EXPECT_EQ(store.records[kOwnersKey], record);
}

}  // namespace
}  // namespace chainps
