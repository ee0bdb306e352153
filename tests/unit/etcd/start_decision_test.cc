#include "etcd/start_decision.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

using enum EtcdStartAction;
using Actions = std::vector<EtcdStartAction>;

constexpr uint64_t kEtcdClusterId = 7;
const EtcdMemberReport kUnreachableMember;
const EtcdMemberReport kEmptyMember{EtcdMemberPhase::kWaiting};

EtcdMemberReport make_waiting_member(EtcdLogPosition position, bool is_copy = false) {
  return {EtcdMemberPhase::kWaiting, {{.cluster_id = kEtcdClusterId, .last_position = position}, is_copy}};
}

EtcdMemberReport make_running_member(size_t voter_count = 3, EtcdMemberPhase phase = EtcdMemberPhase::kVoter) {
  return {phase, {{.cluster_id = kEtcdClusterId}}, voter_count};
}

/// Returns the action of each waiting member.
Actions decide_actions(const EtcdMemberReports& reports) {
  Actions actions;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index].phase == EtcdMemberPhase::kWaiting) actions.push_back(decide_etcd_start(reports, index).action);
  }
  return actions;
}

TEST(EtcdStartDecision, NothingStartsWhileAMemberIsUnreachable) {
  const EtcdMemberReport member = make_waiting_member({2, 9});
  EXPECT_EQ(decide_actions({member, member, kUnreachableMember}), (Actions{kWait, kWait}));
  EXPECT_EQ(decide_actions({member, make_running_member(), kUnreachableMember}), Actions{kWait});
  EXPECT_EQ(decide_actions({kEmptyMember, kEmptyMember, kUnreachableMember}), (Actions{kWait, kWait}));
}

TEST(EtcdStartDecision, OnlyABareMajorityWithTheMostAdvancedLogsResumes) {
  EXPECT_EQ(decide_actions({make_waiting_member({2, 99}), make_waiting_member({3, 9}), make_waiting_member({3, 8})}),
            (Actions{kWait, kResume, kResume}));
  const EtcdMemberReport member = make_waiting_member({2, 9});
  EXPECT_EQ(decide_actions({member, member, make_running_member()}), (Actions{kResume, kWait}));
  EXPECT_EQ(decide_actions({member, make_running_member(), make_running_member()}), Actions{kWait});
  EXPECT_EQ(decide_actions({kEmptyMember, member, member}), (Actions{kWait, kResume, kResume}));
  EXPECT_EQ(decide_actions({member}), Actions{kResume});
}

TEST(EtcdStartDecision, TheQuorumIsThatOfTheRunningConfiguration) {
  const EtcdMemberReport member = make_waiting_member({2, 9});
  EXPECT_EQ(decide_actions({member, make_running_member(2), make_running_member(2, EtcdMemberPhase::kLearner)}),
            Actions{kResume});
  EXPECT_EQ(decide_actions({member, member, make_running_member(1)}), (Actions{kWait, kWait}));
}

TEST(EtcdStartDecision, ADirectoryThatEtcdCannotOpenRanksLast) {
  EtcdMemberReport corrupt = make_waiting_member({2, 10});
  corrupt.directory.failed_start_count = 3;
  const EtcdMemberReport member = make_waiting_member({2, 9});
  EXPECT_EQ(decide_actions({corrupt, member, member}), (Actions{kWait, kResume, kResume}));
}

TEST(EtcdStartDecision, AClusterThatMayHaveLostWritesIsRecreated) {
  const EtcdMemberReport copy = make_waiting_member({2, 8}, /*is_copy=*/true);
  const EtcdMemberReport member = make_waiting_member({2, 9});
  EtcdMemberReport other_cluster = make_waiting_member({9, 99});
  ++other_cluster.directory.log.cluster_id;
  EXPECT_EQ(decide_actions({kEmptyMember, kEmptyMember, kEmptyMember}), (Actions{kCreate, kWait, kWait}));
  EXPECT_EQ(decide_actions({kEmptyMember, kEmptyMember, member}), (Actions{kWait, kWait, kRecreate}));
  EXPECT_EQ(decide_actions({copy, member, copy}), (Actions{kWait, kRecreate, kWait}));
  EXPECT_EQ(decide_actions({other_cluster, member, member}), (Actions{kWait, kRecreate, kWait}));
  EXPECT_EQ(decide_actions({copy, make_running_member(), copy}), (Actions{kWait, kWait}));
}

TEST(EtcdStartDecision, ARunningMemberRestartsOnlyIfNoOtherCanGiveItAQuorum) {
  const EtcdMemberReport copy = make_waiting_member({2, 9}, /*is_copy=*/true);
  EXPECT_TRUE(must_restart_running_members({copy, kEmptyMember, make_running_member()}));
  EXPECT_TRUE(must_restart_running_members({kEmptyMember, kEmptyMember, make_running_member()}));
  EXPECT_TRUE(must_restart_running_members({kEmptyMember, make_waiting_member({0, 0}), make_running_member()}));
  EXPECT_FALSE(must_restart_running_members({kEmptyMember, kEmptyMember, make_running_member(1)}));
  EXPECT_FALSE(must_restart_running_members({copy, kUnreachableMember, make_running_member()}));
  EXPECT_FALSE(must_restart_running_members({copy, make_waiting_member({2, 9}), make_running_member()}));
}

TEST(EtcdStartDecision, MembersThatHaveFormedNoQuorumAreRecreatedFromTheMostAdvanced) {
  EtcdMemberReport deadlocked = make_waiting_member({2, 8});
  deadlocked.directory.is_deadlocked = true;
  const EtcdMemberReport member = make_waiting_member({2, 9});
  EXPECT_TRUE(must_restart_running_members({deadlocked, make_running_member(), make_running_member()}));
  EXPECT_EQ(decide_actions({deadlocked, member, make_running_member()}), (Actions{kWait, kWait}));
  EXPECT_EQ(decide_actions({deadlocked, member, kUnreachableMember}), (Actions{kWait, kWait}));
  EXPECT_EQ(decide_actions({deadlocked, member, kEmptyMember}), (Actions{kWait, kRecreate, kWait}));
}

TEST(EtcdStartDecision, DataIsSetAsideOnlyIfNoDirectoryIsUsable) {
  EtcdMemberReport unusable = make_waiting_member({2, 9});
  unusable.directory.failed_start_count = 3;
  EXPECT_EQ(decide_actions({kEmptyMember, kEmptyMember, unusable}), (Actions{kWait, kWait, kSetDataAside}));
  EXPECT_EQ(decide_actions({kEmptyMember, make_waiting_member({1, 1}), unusable}), (Actions{kWait, kRecreate, kWait}));
}

}  // namespace
}  // namespace chainps
