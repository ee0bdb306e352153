#include "random_run.h"

#include <gtest/gtest.h>

#include "base/test_hooks.h"
#include "seed_sweep.h"

namespace chainps::simulation {
namespace {

TEST(RandomRun, FixedSeedsPassAndReachEveryRareBranch) {
  const SweepResult result = sweep_seeds({.seed_count = 4000});
  EXPECT_EQ(result.failures, decltype(result.failures){});
  for (const char* probe : {"aborted_fragment",
                            "ambiguous_store_call",
                            "broken_stream",
                            "cached_request_skipped",
                            "cached_requests_expired",
                            "catch_up",
                            "checked_checkpoint",
                            "checked_churn_rows",
                            "checked_increment",
                            "checked_write_order",
                            "commit_spans_entries",
                            "compaction",
                            "copy_abandoned",
                            "copy_delayed",
                            "copy_queue_drained",
                            "definition_adopted",
                            "duplicate_fragment",
                            "durable_catch_up",
                            "early_suspicion",
                            "empty_disk",
                            "expired_session",
                            "fragments_await_window",
                            "entry_committed_during_catch_up",
                            "entry_from_relay_cache",
                            "entry_from_successor",
                            "entry_replayed",
                            "fenced_worker",
                            "fragment_merged",
                            "fragment_waits_for_memory",
                            "frame_to_sibling_thread",
                            "gateway_replaced",
                            "group_moved_from_sole_member",
                            "group_timed_out",
                            "grouped_replies",
                            "head_continues_commit",
                            "head_retry",
                            "incomplete_snapshot",
                            "joiner_failure",
                            "joiner_log_file_read",
                            "joiner_log_saved",
                            "joint_eviction",
                            "late_manager_request",
                            "loss_withdrawn",
                            "manager_writes_map_back",
                            "map_recovered",
                            "map_recovered_by_operator",
                            "map_recovered_without_witness",
                            "merge",
                            "merge_raises_ballot",
                            "merged_entry_applied",
                            "merged_entry_refused",
                            "old_disk",
                            "old_disk_and_old_map",
                            "named_record_deleted",
                            "owner_number_replaced",
                            "planned_move",
                            "previewed_row",
                            "push_refused",
                            "push_resent_after_recovery",
                            "rebuild",
                            "recovery_completed_push",
                            "recovery_dropped_push",
                            "recovery_preempted",
                            "relay_refused",
                            "relayed_commit",
                            "relayed_reply",
                            "relayed_request",
                            "replay_log_dropped_during_catch_up",
                            "replica_loaded",
                            "reply_sent_along_chain",
                            "request_divided_after_split",
                            "request_for_merged_part",
                            "restart_in_place",
                            "restore",
                            "restore_acknowledged",
                            "restore_with_survivors",
                            "row_created_during_copy",
                            "seal_ended",
                            "several_disks_replaced",
                            "slow_server_evicted",
                            "slow_server_needed",
                            "split",
                            "stale_suffix_discarded",
                            "standby_replaces_joiner",
                            "synced_snapshot",
                            "timeout_backed_off",
                            "timeout_follows_jitter",
                            "tokens_returned",
                            "torn_file_end",
                            "unavailable_range",
                            "urgent_copy",
                            "verdict_withdrawn",
                            "write_error"}) {
    EXPECT_TRUE(result.probe_seed_counts.contains(probe)) << "no seed reached " << probe;
  }
}

/// The parameter is the first seed of a block. Under a sanitizer, one test of all seeds would outlast the other shards.
class SeedBlock : public testing::TestWithParam<int> {};

constexpr int kSeedsPerBlock = 10;
INSTANTIATE_TEST_SUITE_P(RandomRun, SeedBlock, testing::Range(0, 100, kSeedsPerBlock));

TEST_P(SeedBlock, ASeedDeterminesEveryEvent) {
  const uint64_t first_seed = GetParam();
  std::vector<uint64_t> event_hashes(kSeedsPerBlock);
  for (size_t index = 0; index < event_hashes.size(); ++index) event_hashes[index] = run_seed(first_seed + index);
  EXPECT_NE(event_hashes[0], event_hashes[1]);
  // Another thread and the reverse order give other heap addresses.
  std::jthread([&] {
    for (size_t index = event_hashes.size(); index-- > 0;)
      EXPECT_EQ(run_seed(first_seed + index), event_hashes[index]) << "seed " << first_seed + index;
  }).join();
}

class SeededBug : public testing::TestWithParam<const char*> {
  void SetUp() override { set_seeded_bug(GetParam()); }
  void TearDown() override { set_seeded_bug(""); }
};

INSTANTIATE_TEST_SUITE_P(
    Protocol, SeededBug,
    testing::Values("head_acknowledges_duplicate", "pull_straight_to_tail", "pull_overtakes_pull",
                    "stale_caught_up_report", "copy_without_sessions", "copy_without_fragments", "no_duplicate_check",
                    "no_ballot_check", "no_joiner_log", "rebuild_keeps_stale_entry", "recovery_drops_staged_push",
                    "partial_resolve", "sole_participant", "final_crash_verdict", "forget_crashed_standby",
                    "refusal_confirms_crash", "no_sync", "only_tail_syncs", "no_stored_configuration",
                    "restored_store_is_trusted", "restarted_store_is_trusted", "one_witness_confirms_map",
                    "one_disk_decides", "files_not_compared", "no_preview", "fused_read_skips_push", "lose_update",
                    "double_update", "cut_from_first_range", "restore_beyond_cut", "stop_drops_joiner_log",
                    "catch_up_keeps_stale_entry", "catch_up_keeps_stale_suffix", "catch_up_skips_queued_entry",
                    "replay_log_has_gap", "oldest_cached_request", "no_synced_epoch", "drop_by_name",
                    "creation_ignores_drops", "connected_session_expires", "no_restore_acknowledgement",
                    "lose_deletion", "skip_row_behind_cursor", "apply_with_latest_definition", "push_mixes_definitions",
                    "increment_without_deletions", "increment_without_pushed_rows", "duplicate_ignores_arc",
                    "merge_drops_fragments", "write_skips_barrier", "write_completes_when_staged"),
    [](const auto& test) { return test.param; });

TEST_P(SeededBug, IsCaught) {
  const SweepResult result = sweep_seeds({.seed_count = 20'000, .max_failure_count = 1});
  ASSERT_FALSE(result.failures.empty());
  const uint64_t seed = result.failures.begin()->first;
  set_seeded_bug("");
  EXPECT_NO_THROW(run_seed(seed)) << "seed " << seed << " also fails without the bug";
}

}  // namespace
}  // namespace chainps::simulation
