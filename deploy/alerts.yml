# Example alert rules for a Prometheus that scrapes every node's /metrics as the job "skerry".
# docs/runbook.md says what to do about each.
groups:
  - name: skerry
    rules:
      - alert: SkerryProcessDown
        expr: up{job="skerry"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: SkerryNoActiveController
        expr: absent(skerry_controller_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller is active, so nothing fails over

      - alert: SkerryRegionsWithoutLeader
        expr: max(skerry_controller_regions_without_leader) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} regions take no writes"

      - alert: SkerryStorageNodeSick
        expr: max(skerry_controller_nodes{state="sick"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage nodes cannot use the object store, or only slowly, or gateways cannot reach storage nodes"

      - alert: SkerryNodeSlow
        expr: max by (node) (skerry_controller_node_slow) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is slow beside its peers, and has been set aside"

      - alert: SkerryWritesWaitForNode
        expr: max by (node) (skerry_controller_node_wait_seconds) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Writes wait {{ $value | humanizeDuration }} for {{ $labels.node }}"

      - alert: SkerryLongGcPauses
        expr: rate(skerry_gc_pause_seconds_total[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is stopped for garbage collection {{ $value | humanizePercentage }} of the time"

      - alert: SkerryRegionHeld
        expr: max(skerry_controller_regions_held) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} regions have killed their leaders, and cannot be read"

      # Only the controller knows of a topic whose replicas are all down.
      - alert: SkerryTopicWithoutLeader
        expr: >
          max by (topic) (skerry_log_leader) == 0
          or (max(skerry_controller_topics_without_leader) > 0 unless on () max by (topic) (skerry_log_leader) == 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ with $labels.topic }}Topic {{ . }}{{ else }}A topic{{ end }} has no leader"

      - alert: SkerryTopicLeaderWaits
        expr: max by (topic) (skerry_log_leader * skerry_log_waiting) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The leader of topic {{ $labels.topic }} is not ready; its log may be behind the store"

      - alert: SkerryTopicsUnderReplicated
        expr: max(skerry_controller_topics_under_replicated) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} topics would stop if one more log node restarted"

      - alert: SkerryZoneLossWouldStopTopics
        expr: max by (zone) (skerry_controller_zone_topics_at_risk) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of zone {{ $labels.zone }} would stop {{ $value }} topics, and could lose writes"

      - alert: SkerryLogDiskFilling
        expr: skerry_log_disk_free_bytes < 8 * skerry_log_disk_reserve_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log's disk on {{ $labels.instance }} has {{ $value | humanize1024 }}B free"

      # For daily backups. A cluster that has never been backed up shows 0.
      - alert: SkerryBackupStale
        expr: time() - max(skerry_backup_last_success_timestamp_seconds > 0) > 26 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The latest backup ended {{ $value | humanizeDuration }} ago"

      # Damage that a node finds as it starts is counted before its first scrape.
      - alert: SkerryLogDamaged
        expr: >
          increase(skerry_log_damaged_total[1h]) > 0
          or (skerry_log_damaged_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged records on its disk"

      # The threshold is twice the default --topic-budget.
      - alert: SkerryTopicOverBudget
        expr: max by (topic) (skerry_log_retained_bytes) > 2 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Topic {{ $labels.topic }} retains {{ $value | humanize1024 }}B"

      - alert: SkerryWritesRefused
        expr: >
          sum(rate(skerry_gateway_writes_total{result="refused"}[5m]))
          / sum(rate(skerry_gateway_writes_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of writes get 503"

      - alert: SkerryWritesInDoubt
        expr: sum(increase(skerry_gateway_writes_total{result="in_doubt"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Writes have ended with 504

      # A new token or a restarted gateway can count before its first scrape, so all of a new counter is a rise.
      - alert: SkerryDataLeftOut
        expr: >
          sum by (token) (
            skerry_gateway_left_out_total > 0 and ignoring (token) time() - process_start_time_seconds < 900 unless skerry_gateway_left_out_total < increase(skerry_gateway_left_out_total[15m])
            or (skerry_gateway_left_out_total > 0 unless skerry_gateway_left_out_total offset 15m)
              and ignoring (token) process_start_time_seconds offset 15m
            or increase(skerry_gateway_left_out_total[15m])
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "Data from the token {{ $labels.token }} is not stored; skerry status says why"

      - alert: SkerryWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(skerry_gateway_write_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 wait for an acknowledgement is {{ $value | humanizeDuration }}"

      - alert: SkerrySeriesGrowing
        expr: >
          sum by (token) (
            skerry_gateway_new_series_total > 0 and ignoring (token) time() - process_start_time_seconds < 900 unless skerry_gateway_new_series_total < increase(skerry_gateway_new_series_total[15m])
            or (skerry_gateway_new_series_total > 0 unless skerry_gateway_new_series_total offset 15m)
              and ignoring (token) process_start_time_seconds offset 15m
            or increase(skerry_gateway_new_series_total[15m])
          ) > 1e6
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.token }} began {{ $value | humanize }} series in 15 minutes; see skerry limits"

      - alert: SkerryTokenAtLimit
        expr: sum by (token, limit) (rate(skerry_gateway_limited_writes_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.token }} is refused for its {{ $labels.limit }}"

      - alert: SkerryWriteBufferFull
        expr: sum without (use) (skerry_storage_memory_bytes) / skerry_storage_memory_limit_bytes > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} flushes more slowly than it is written to"

      - alert: SkerryTablesNearlyFull
        expr: max(skerry_controller_tables_fill_ratio) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The series have outgrown the storage nodes' tables, or would if one node died

      - alert: SkerrySpillFilling
        expr: skerry_storage_spilled_bytes > skerry_storage_spill_limit_bytes / 4
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Flushed files pile up on {{ $labels.instance }}, since its uploads lag or fail"

      - alert: SkerryStoreOutageMarginLow
        expr: min(skerry_store_outage_seconds_left) < 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Without the object store, writes would last {{ $value | humanizeDuration }}"

      - alert: SkerryObjectStoreFailing
        expr: sum by (instance) (rate(skerry_store_failures_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Calls from {{ $labels.instance }} to the object store fail"

      - alert: SkerryCertificateExpires
        expr: (skerry_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate that {{ $labels.instance }} uses expires within a week; renew it and reload the node"

      - alert: SkerryReloadFailed
        expr: skerry_reload_failed > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not reload its tokens and certificates, and keeps the old ones"

      - alert: SkerryRetentionHeldBack
        expr: max(skerry_controller_retention_held_back_seconds) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The nodes' clocks are far ahead of retention; see skerry retention

      - alert: SkerryRepeatedFailovers
        expr: sum(changes(skerry_controller_moves_total{reason="failover", outcome="done"}[30m])) > 4
        labels: {severity: warning}
        annotations:
          summary: Storage nodes keep being given up for dead
