#include "membership/store/owner_allocator.h"

#include <gmock/gmock.h>

#include "membership/store/stored_record.h"
#include "unit/membership/store/fake_store.h"
#include "unit/session/fake_transport.h"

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

  FakeTransport transport;
  FakeStore store;
  Registry first_registry;
  Registry second_registry;
  OwnerAllocator first{transport, store, first_registry};
  OwnerAllocator second{transport, store, second_registry};
  std::vector<OwnerNumber> owners;
  Status last_status;
};

TEST_F(OwnerAllocatorTest, CompetingManagersIssueIncreasingNumbersInFewSwaps) {
  allocate_owners(first, 4000);
  allocate_owners(second, 4000);
  store.run_operations();
  ASSERT_EQ(owners.size(), 8000);
  for (size_t index = 1; index < owners.size(); ++index) ASSERT_GT(owners[index], owners[index - 1]);
  EXPECT_LE(store.operation_count, 5);
}

TEST_F(OwnerAllocatorTest, SkipsTheNumbersOfAnAmbiguousSwap) {
  for (const bool loses_responses : {true, false}) {
    store.loses_responses = loses_responses;
    allocate_owners(first, 1);
    store.run_operations();
  }
  EXPECT_THAT(owners, ElementsAre(0, testing::Gt(1)));
}

TEST_F(OwnerAllocatorTest, ContinuesFromTheRegistryAfterAWipe) {
  first_registry.apply_update({.highest_owner = 41});
  allocate_owners(first, 1);
  store.run_operations();
  EXPECT_THAT(owners, ElementsAre(testing::Gt(41)));
}

TEST_F(OwnerAllocatorTest, UndetectedWipeRepeatsNoNumber) {
  for (OwnerAllocator* allocator : {&first, &second}) {
    allocate_owners(*allocator, 1);
    store.run_operations();
    store.records.clear();
  }
  EXPECT_NE(owners.at(0), owners.at(1));
}

TEST_F(OwnerAllocatorTest, LeavesARecordOfAnotherFormatUnchanged) {
  std::string record = encode_record(OwnerNumber{5});
  record[0] = 9;
  store.records[kOwnersKey] = record;
  allocate_owners(first, 1);
  store.run_operations();
  EXPECT_EQ(last_status.message, "etcd record 'owners' has format version 9, but this build reads versions 1 to 4");
  EXPECT_EQ(store.records[kOwnersKey], record);
}

}  // namespace
}  // namespace chainps
