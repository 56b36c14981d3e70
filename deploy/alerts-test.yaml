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
