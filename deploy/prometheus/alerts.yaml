# These rules need the job name and the shard and node labels that 'tidemark prometheus-config' sets.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkShardHasNoPrimary
        expr: >-
          count by (shard) (up{job="tidemark"})
          unless on (shard) (tidemark_node_role{role="primary"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} accepts no writes.

      - alert: TidemarkNoTargets
        expr: absent(up{job="tidemark"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Prometheus has discovered no node. Run 'tidemark prometheus-config' again if its seeds were replaced.

      - alert: TidemarkEventsUndecodable
        expr: increase(tidemark_stream_decode_fallbacks_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} sent events without values. Its log has the cause.

      - alert: TidemarkEventsStopped
        expr: tidemark_stream_failed == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} has stopped its events. Its log has the cause.

      - alert: TidemarkPrimaryQuarantined
        expr: increase(tidemark_quarantine_promotions_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} became primary with tables that may lack acknowledged changes.

      - alert: TidemarkDiskAlmostFull
        expr: disk_free_bytes{job="tidemark"} / disk_total_bytes < 0.1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} has less than 10% free disk space.

      - alert: TidemarkNodeDown
        # Prometheus keeps the last list of a seed that is gone, with the addresses of replaced machines.
        expr: max by (job, shard, node) (up{job="tidemark"}) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is down. If it is a voter, its shard tolerates no further failure.

      # A dead gateway leaves the topology, and with it the targets.
      - alert: TidemarkGatewaysLost
        expr: >-
          (sum by (zone) (up{job="tidemark-gateway"})
            or 0 * sum by (zone) (up{job="tidemark-gateway"} offset 1h))
          < 0.75 * sum by (zone) (up{job="tidemark-gateway"} offset 1h)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Zone {{ $labels.zone }} has lost more than a quarter of its gateways within an hour.

      - alert: TidemarkGatewayDegraded
        expr: tidemark_gateway_silent_shards > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.node }} receives no events from some of its shards. 'tidemark status' names them.

      - alert: TidemarkTablesQuarantined
        expr: tidemark_quarantine_tables + tidemark_quarantine_clone_pending > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} has quarantined tables or needs a clone. See 'tidemark status'.

      - alert: TidemarkNodeRecovering
        expr: tidemark_node_role{role="recovering"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is still recovering. 'tidemark status' shows the step.

      # Uses the shard's highest position, because a partitioned node's own has stopped too.
      - alert: TidemarkReplicaLagging
        expr: >-
          (tidemark_watermark_position{watermark="visible"} >= 0)
          < on (shard) group_left ()
          max by (shard) (tidemark_watermark_position{watermark="durable"} offset 30s)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is more than 30 s behind its shard's log.

      - alert: TidemarkFailoverSlow
        expr: max by (shard) (tidemark_failover_expected_seconds > 2 < Inf)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A failover of shard {{ $labels.shard }} would take more than 2 s.

      # A node that is down or recovering has its own alert.
      - alert: TidemarkFailoverImpossible
        expr: >-
          max by (shard) (tidemark_failover_expected_seconds == Inf)
          unless on (shard) (
            up{job="tidemark", is_voter!="false"} == 0
            or tidemark_node_role{role="recovering", is_voter!="false"} == 1)
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Writes to shard {{ $labels.shard }} would stop with its primary. See 'tidemark status'.

      - alert: TidemarkCommitsSlow
        expr: >-
          histogram_quantile(0.99, sum by (shard, le) (rate(tidemark_commit_latency_seconds_bucket[2m])))
          > 0.1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: The commit p99 of shard {{ $labels.shard }} is above 100 ms.

      - alert: TidemarkMachineSlow
        expr: tidemark_machine_run_share < 0.6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} can run less than 60% of the time. Replace its machine.

      - alert: TidemarkFrequentElections
        expr: max by (shard) (changes(tidemark_raft_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} changed its term more than 5 times in 15 minutes.

      - alert: TidemarkLogStorageFailing
        expr: increase(tidemark_raft_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The log storage of node {{ $labels.node }} failed. Check its disk.

      - alert: TidemarkReadsSlow
        expr: histogram_quantile(0.99, rate(tidemark_read_latency_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The read p99 of node {{ $labels.node }} is above 25 ms.

      - alert: TidemarkReadsRefused
        expr: >-
          sum by (shard, node) (rate(
            tidemark_read_failures_total{code=~"OVERLOADED|NOT_VISIBLE_YET|UNAVAILABLE|INTERNAL"}[5m]))
          > 0.01 * sum by (shard, node) (rate(tidemark_reads_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} refuses more than 1% of its reads.

      - alert: TidemarkRepairNeedsOperator
        expr: max by (shard) (tidemark_repair_undecided_tables) > 0
        labels: {severity: critical}
        annotations:
          summary: Copies of shard {{ $labels.shard }} differ, and an operator must name the right one.

      - alert: TidemarkCopiesDiffered
        expr: >-
          sum by (shard) (increase(tidemark_comparison_differences_total[15m])
            + increase(tidemark_repair_keys_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A comparison found differing copies in shard {{ $labels.shard }}.

      - alert: TidemarkComparisonOverdue
        expr: max by (shard) (tidemark_comparison_age_seconds) > 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: A table of shard {{ $labels.shard }} has not been compared for a week.

      - alert: TidemarkConsumerGroupLagging
        expr: max by (group) (tidemark_group_lag_transactions) > 100000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} is more than 100,000 transactions behind on a shard.

      - alert: TidemarkGroupOffsetExpiring
        expr: >-
          max by (group, shard) (tidemark_group_lag_transactions
            > ignoring (group) group_left () tidemark_log_half_retention_transactions)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The lag of group {{ $labels.group }} has used half of the retention of shard {{ $labels.shard }}.

      - alert: TidemarkArchiveLagging
        expr: min by (shard) (tidemark_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The archive of shard {{ $labels.shard }} is more than a minute behind.

      - alert: TidemarkArchiveGap
        expr: sum by (shard) (increase(tidemark_archive_gaps_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: Part of the log of shard {{ $labels.shard }} expired before it was archived.

      - alert: TidemarkArchiveNotRestorable
        expr: max by (shard) (tidemark_archive_restorable) == 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: The archive of shard {{ $labels.shard }} has no backup that its log continues.

      - alert: TidemarkBackupOverdue
        expr: >-
          min by (shard) (tidemark_archive_backup_age_seconds)
            > 2 * max by (shard) (tidemark_archive_backup_interval_seconds)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The newest backup of shard {{ $labels.shard }} is older than two intervals.

      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of node {{ $labels.node }} expires within 30 days.

      - alert: TidemarkTaskFailing
        expr: increase(tidemark_task_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A background task of node {{ $labels.node }} failed. Its log has the cause.

      - alert: TidemarkDescriptorsExhausted
        expr: increase(tidemark_descriptor_rejections_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} rejects connections, because its open files limit is too low.

      - alert: TidemarkConfigReloadFailing
        expr: tidemark_config_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} has an invalid configuration file and cannot restart.
