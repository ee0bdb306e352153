# Random runs miss these bugs: most cost time or copies but never a right answer, and the others need a rare schedule.

# Requires the test `filter` of `executable` to fail under each of the seeded bugs that follow.
function(chainps_require_failure executable filter)
  foreach(bug ${ARGN})
    add_test(NAME seeded_${bug} COMMAND ${executable} --gtest_filter=${filter})
    set_tests_properties(seeded_${bug} PROPERTIES
      ENVIRONMENT CHAINPS_SEEDED_BUG=${bug} PASS_REGULAR_EXPRESSION "FAILED  . ${filter}")
  endforeach()
endfunction()

add_dependencies(simulation_test chain_test membership_test session_test)

chainps_require_failure(membership_test AdaptiveTimeoutTest.*
  own_jitter_is_ignored median_jitter_is_ignored jitter_never_decays no_timeout_backoff backoff_never_decays
  sole_member_gets_short_timeout costly_eviction_gets_short_timeout evicted_server_stays_heard
  silent_server_is_quarantined one_eviction_per_map)
chainps_require_failure(simulation_test Rollback.ALostMapThatArrives* no_map_fence)
chainps_require_failure(simulation_test MemoryLimit.ConcurrentPushes* no_row_reservation)
chainps_require_failure(simulation_test Session.APausedWorkerDelays* no_owner_probe)
chainps_require_failure(simulation_test Session.LargePushesBeyond* no_push_preemption)
chainps_require_failure(simulation_test SyncedEpoch.ASurvivorThatCannotStore* unstored_map_is_no_fault)
chainps_require_failure(simulation_test SyncedEpoch.AMembersFullDisk* write_error_blames_peer)
chainps_require_failure(simulation_test Suspicion.* silence_is_reported_late)
chainps_require_failure(membership_test FormerMemberReturnTest.*
  tokens_never_return tokens_return_after_copy long_replay_log_wins)
chainps_require_failure(chain_test PathMonitorTest.* backlog_counts_as_delay loss_burst_counts_as_rate delay_waits_for_ping)
chainps_require_failure(membership_test SlowServerDetectorTest.*
  slowness_needs_no_outlier harmless_cpu_wait_is_slow overload_is_slow hot_range_is_slow one_path_blames_server
  slow_time_never_falls slow_eviction_during_repair no_exclusion_backoff no_slow_server_exclusion
  severe_lag_is_ignored slow_catch_up_continues network_buffers_are_slow)
chainps_require_failure(simulation_test SlowServer.StaysWithoutASpare slow_eviction_without_spare)
chainps_require_failure(simulation_test SlowServer.ReturnsOnceARangeLacksAReplica exclusion_blocks_repair)
chainps_require_failure(simulation_test SlowServer.BecomesTheSpareOfLastResort slow_spare_is_forgotten)
chainps_require_failure(chain_test CopyWindow.* copy_never_drains copy_has_no_min_share saturated_sole_member_yields)
chainps_require_failure(session_test RangeGroups.* sole_member_keeps_groups)
chainps_require_failure(simulation_test SyncedEpoch.APauseAndTwoCrashes* no_member_log)
chainps_require_failure(simulation_test UnheardStop.* unheard_stop_is_crash)
chainps_require_failure(simulation_test OldDisk.* two_old_disks_decide keep_old_files shared_disk_id)
chainps_require_failure(simulation_test SyncedEpoch.TheOldRows* missing_snapshot_is_ignored short_rebuild_is_promoted)
chainps_require_failure(simulation_test SyncedEpoch.RestartedManagersRefuse* applied_index_not_stored)
chainps_require_failure(simulation_test Resize.ServersThatStopTogether* stop_drain_moves_at_once)
