# Run with: promtool test rules deploy/alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: sales stop only when the last replica refuses them
    interval: 1m
    input_series:
      - {series: 'cinnabar_sales_state{instance="a", state="running"}', values: 0 0 0 0}
      - {series: 'cinnabar_sales_state{instance="a", state="disk_full"}', values: 1 1 1 1}
      - {series: 'cinnabar_sales_state{instance="b", state="running"}', values: 1 1 0 0}
      - {series: 'cinnabar_sales_state{instance="b", state="disk_full"}', values: 0 0 1 1}
    alert_rule_test:
      - {alertname: CinnabarSalesStopped, eval_time: 1m, exp_alerts: []}
      - alertname: CinnabarSalesStopped
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'Sales have stopped: disk_full.'}

  - name: no replica can be scraped
    interval: 1m
    alert_rule_test:
      - alertname: CinnabarSalesStopped
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'Sales have stopped: no replica answers.'}

  - name: damage that a start has found
    interval: 1m
    input_series:
      - {series: 'cinnabar_repairs_total{instance="a"}', values: 1x70}
      - {series: 'process_start_time_seconds{instance="a"}', values: 0x70}
    alert_rule_test:
      - alertname: CinnabarStateRepaired
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: 'a found damaged or diverged state.'}
      - {alertname: CinnabarStateRepaired, eval_time: 65m, exp_alerts: []}

  - name: a hanging sync
    interval: 1m
    input_series:
      - {series: 'cinnabar_is_disk_stalled{instance="a"}', values: 1 1}
      - {series: 'cinnabar_is_disk_stalled{instance="b"}', values: 0 0}
    alert_rule_test:
      - alertname: CinnabarDiskStalled
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: 'A sync hangs on a, so it does not vote.'}

  - name: a clock offset counts only while the replica sells
    interval: 1m
    input_series:
      - {series: 'cinnabar_clock_offset_seconds{instance="a"}', values: -60 -60}
      - {series: 'cinnabar_clock_offset_seconds{instance="b"}', values: 60 60}
      - {series: 'cinnabar_sales_state{instance="a", state="running"}', values: 1 1}
      - {series: 'cinnabar_sales_state{instance="b", state="running"}', values: 0 0}
    alert_rule_test:
      - alertname: CinnabarClockOffset
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: 'The wall clock of a differs from log time by over 10 s.'}

  - name: certificates that expire in 1 day, in 31 days and never
    interval: 1m
    input_series:
      - {series: 'cinnabar_certificate_expiry_timestamp_seconds{instance="a"}', values: '86400'}
      - {series: 'cinnabar_certificate_expiry_timestamp_seconds{instance="b"}', values: '2678400'}
      - {series: 'cinnabar_certificate_expiry_timestamp_seconds{instance="c"}', values: 'NaN'}
    alert_rule_test:
      - alertname: CinnabarCertificateExpiring
        eval_time: 0m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: 'A certificate of a expires in 1d 0h 0m 0s.'}

  - name: partitions that refused sales within the last ten minutes
    interval: 1m
    input_series:
      - {series: 'cinnabar_memory_full_partitions{instance="a"}', values: 0 3 0x15}
      - {series: 'cinnabar_memory_full_partitions{instance="b"}', values: 0x17}
    alert_rule_test:
      - {alertname: CinnabarMemoryInFreeBlocks, eval_time: 0m, exp_alerts: []}
      - alertname: CinnabarMemoryInFreeBlocks
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: 'a refuses sales on 3 partitions, as free blocks take its memory.'}
      - {alertname: CinnabarMemoryInFreeBlocks, eval_time: 12m, exp_alerts: []}

  - name: one of three replicas goes down, and one runs out of disk and memory
    interval: 1m
    input_series:
      - {series: 'cinnabar_replicas{instance="a"}', values: 3x20}
      - {series: 'cinnabar_is_voting{instance="a"}', values: 1x20}
      - {series: 'cinnabar_is_voting{instance="b"}', values: 1x20}
      - {series: 'cinnabar_is_voting{instance="c"}', values: 1x9 stale}
      - {series: 'up{job="cinnabar", instance="c"}', values: 1x9 0x10}
      - {series: 'cinnabar_state_bytes{instance="a"}', values: 20e9x20}
      - {series: 'cinnabar_state_allocated_bytes{instance="a"}', values: 1e9x20}
      - {series: 'cinnabar_disk_free_bytes{instance="a"}', values: 30e9x9 5e9x10}
      - {series: 'cinnabar_memory_utilization_ratio{instance="a"}', values: 0.8x9 0.9x10}
      - {series: 'cinnabar_opaque_id_utilization_ratio{instance="a"}', values: 0.4x9 0.6x10}
    alert_rule_test:
      - {alertname: CinnabarNoFailureTolerance, eval_time: 9m, exp_alerts: []}
      - {alertname: CinnabarReplicaNotServing, eval_time: 9m, exp_alerts: []}
      - {alertname: CinnabarDiskAlmostFull, eval_time: 9m, exp_alerts: []}
      - {alertname: CinnabarMemoryAlmostFull, eval_time: 9m, exp_alerts: []}
      - alertname: CinnabarNoFailureTolerance
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'Only 2 replicas vote. One more failure stops all sales.'}
      - alertname: CinnabarReplicaNotServing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: ticket, job: cinnabar, instance: c}
            exp_annotations: {summary: 'c is down, does not serve or is no complete copy.'}
      - alertname: CinnabarDiskAlmostFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: 'a has 5GB free.'}
      - {alertname: CinnabarOpaqueIdsAlmostFull, eval_time: 9m, exp_alerts: []}
      - alertname: CinnabarOpaqueIdsAlmostFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: a uses 60% of its memory for opaque ids.}
      - alertname: CinnabarMemoryAlmostFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: 'a uses 90% of its memory limit.'}

  - name: failing commands, slow requests and syncs, elections and dropped log events
    interval: 1m
    input_series:
      - {series: 'cinnabar_proposals_failed_total{instance="a"}', values: 0+2x20}
      - {series: 'cinnabar_request_duration_seconds_count{instance="a", kind="command"}', values: 0+100x20}
      - {series: 'cinnabar_request_duration_seconds_bucket{instance="a", kind="command", le="1"}', values: 0+100x20}
      - {series: 'cinnabar_request_duration_seconds_bucket{instance="a", kind="command", le="+Inf"}', values: 0+100x20}
      - {series: 'cinnabar_wal_fsync_duration_seconds_bucket{instance="a", le="1"}', values: 0+100x20}
      - {series: 'cinnabar_wal_fsync_duration_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x20}
      - {series: 'cinnabar_leader_changes_seen_total{instance="a"}', values: 0+1x20}
      - {series: 'cinnabar_log_events_dropped_total{instance="a"}', values: 0+1x20}
    alert_rule_test:
      - alertname: CinnabarCommandsFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'Over 1% of commands get no result.'}
      - alertname: CinnabarHighLatency
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, kind: command}
            exp_annotations: {summary: 'The command p99 is 990ms.'}
      - alertname: CinnabarSlowDisk
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: 'The p99 of a log sync on a is 990ms.'}
      - alertname: CinnabarFrequentElections
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: 'The leader changed 15 times in 15 minutes.'}
      - alertname: CinnabarLogEventsDropped
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: 'Nothing reads the standard error of a.'}
