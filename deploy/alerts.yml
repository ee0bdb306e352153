# docs/monitoring.md says what to do for each alert.
groups:
  - name: chainps
    rules:
      # A manager that is cut off, or has just started, has an outdated view of the ranges.
      - record: chainps:current_managers
        expr: chainps_map_version == on (job) group_left max by (job) (chainps_map_version)

      - alert: ChainpsRangeLost
        expr: max by (job) (chainps_ranges_lost and chainps:current_managers) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} ranges have lost every replica."}

      - alert: ChainpsRangeStalled
        expr: min by (job) (chainps_ranges_stalled and chainps:current_managers) > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} ranges make no progress, so training waits."}

      - alert: ChainpsRangeUnderReplicated
        expr: max by (job) (chainps_ranges_under_replicated and chainps:current_managers) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} ranges lack a replica."}

      - alert: ChainpsEtcdUnavailable
        expr: max by (job) (chainps_etcd_available) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No manager can use etcd, so failures are not repaired."}

      - alert: ChainpsNodeDown
        expr: up{job=~"chainps-.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      # A crashed server is no longer a scrape target, so ChainpsNodeDown misses it.
      - alert: ChainpsServerFailed
        expr: max by (job) (chainps_servers_failed and chainps:current_managers) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} servers have crashed or are out of service."}

      - alert: ChainpsFrequentEvictions
        expr: max by (job) (increase(chainps_server_failures_total{state="evicted"}[15m])) > 5
        labels: {severity: warning}
        annotations: {summary: "Servers were evicted {{ $value | humanize }} times in 15 minutes."}

      - alert: ChainpsPushLatencyHigh
        expr: >
          sum by (job) (rate(chainps_worker_push_seconds_bucket{le="0.05"}[5m]))
          < 0.99 * sum by (job) (rate(chainps_worker_push_seconds_count[5m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 latency of pushes is over 50 ms."}

      - alert: ChainpsSpareUsed
        expr: >
          max by (job) (chainps_servers{state="spare"})
          < max by (job) (max_over_time(min_over_time(chainps_servers{state="spare"}[10m])[1d:5m]))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value }} spares remain."}

      - alert: ChainpsMemoryHigh
        expr: chainps_server_allocated_bytes / chainps_server_memory_limit_bytes > 0.7
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit."}

      # The second term covers a cluster that has never completed a checkpoint.
      - alert: ChainpsCheckpointOld
        expr: >
          min by (job) (chainps_checkpoint_age_seconds) > 600
          or (max by (job) (chainps_ranges) > 0 unless on (job) chainps_checkpoint_age_seconds)
        for: 20m
        labels: {severity: warning}
        annotations: {summary: "No checkpoint has completed recently."}
