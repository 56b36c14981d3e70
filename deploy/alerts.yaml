# Example Prometheus rules, for one cluster scraped as the job "cinnabar". docs/monitoring.md says what to do about each.
groups:
  - name: cinnabar
    rules:
      # The reason is no label, because each change of it would restart the timer.
      - alert: CinnabarSalesStopped
        expr: (max(cinnabar_sales_state{state="running"}) or vector(0)) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: >-
            Sales have stopped:{{ range query "max by (state) (cinnabar_sales_state) == 1" }}
            {{ .Labels.state }}{{ else }} no replica answers{{ end }}.

      - alert: CinnabarNoFailureTolerance
        expr: sum(cinnabar_is_voting) <= floor(max(cinnabar_replicas) / 2) + 1 and max(cinnabar_replicas) > 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: 'Only {{ $value }} replicas vote. One more failure stops all sales.'}

      - alert: CinnabarReplicaNotServing
        expr: up{job="cinnabar"} == 0 or cinnabar_is_serving == 0 or cinnabar_is_complete == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} is down, does not serve or is no complete copy.'}

      - alert: CinnabarDiskStalled
        expr: cinnabar_is_disk_stalled == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: 'A sync hangs on {{ $labels.instance }}, so it does not vote.'}

      - alert: CinnabarClockOffset
        expr: abs(cinnabar_clock_offset_seconds) > 10 and on (instance) cinnabar_sales_state{state="running"} == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: 'The wall clock of {{ $labels.instance }} differs from log time by over 10 s.'}

      - alert: CinnabarArchiveBehind
        # A textfile collector reads archive.prom, so this also fires while the archiver is down.
        expr: time() - cinnabar_archive_time_seconds > 60
        for: 1m
        labels: {severity: page}
        annotations: {summary: 'The archive on {{ $labels.instance }} cannot restore the last minute.'}

      - alert: CinnabarArchiveUnmonitored
        # Without the metric, the rule above is silent. Delete this rule if you keep no archive.
        expr: absent(cinnabar_archive_time_seconds)
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: 'No collector reads the archive.prom of an archive.'}

      - alert: CinnabarStateRepaired
        # A start that finds damage counts it before the first scrape.
        expr: |
          increase(cinnabar_repairs_total[1h]) > 0
            or (cinnabar_repairs_total > 0 and on (instance) time() - process_start_time_seconds < 3600)
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} found damaged or diverged state.'}

      - alert: CinnabarCommandsFailing
        expr: |
          sum(rate(cinnabar_proposals_failed_total[5m]))
            > 0.01 * sum(rate(cinnabar_request_duration_seconds_count{kind="command"}[5m]))
        for: 2m
        labels: {severity: page}
        annotations: {summary: 'Over 1% of commands get no result.'}

      - alert: CinnabarHighLatency
        expr: histogram_quantile(0.99, sum by (kind, le) (rate(cinnabar_request_duration_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: 'The {{ $labels.kind }} p99 is {{ $value | humanizeDuration }}.'}

      - alert: CinnabarSlowDisk
        expr: histogram_quantile(0.99, rate(cinnabar_wal_fsync_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: 'The p99 of a log sync on {{ $labels.instance }} is {{ $value | humanizeDuration }}.'}

      - alert: CinnabarFrequentElections
        expr: max(increase(cinnabar_leader_changes_seen_total[15m])) > 6
        labels: {severity: ticket}
        annotations: {summary: 'The leader changed {{ $value | humanize }} times in 15 minutes.'}

      - alert: CinnabarDiskAlmostFull
        expr: cinnabar_disk_free_bytes < cinnabar_state_allocated_bytes + cinnabar_state_bytes / 8 + 2e9
        for: 5m
        labels: {severity: page}
        annotations: {summary: '{{ $labels.instance }} has {{ $value | humanize }}B free.'}

      - alert: CinnabarMemoryAlmostFull
        expr: cinnabar_memory_utilization_ratio > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit.'}

      - alert: CinnabarOpaqueIdsAlmostFull
        expr: cinnabar_opaque_id_utilization_ratio > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory for opaque ids.'}

      - alert: CinnabarMemoryInFreeBlocks
        expr: max_over_time(cinnabar_memory_full_partitions[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} refuses sales on {{ $value }} partitions, as free blocks take its memory.'}

      - alert: CinnabarCertificateExpiring
        expr: cinnabar_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: 'A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.'}

      - alert: CinnabarLogEventsDropped
        expr: increase(cinnabar_log_events_dropped_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: 'Nothing reads the standard error of {{ $labels.instance }}.'}
