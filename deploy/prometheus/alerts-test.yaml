# Run with: promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 30s
tests:
  - name: a healthy node raises no alert
    interval: 30s
    input_series:
      - {series: 'up{job="tidemark",shard="0",node="a"}', values: 1x40}
      - {series: 'up{job="tidemark",shard="0",node="a",instance="replaced:7101"}', values: 0x40}
      - {series: 'tidemark_node_role{shard="0",node="a",role="primary"}', values: 1x40}
      - {series: 'tidemark_node_role{shard="0",node="a",role="recovering"}', values: 0x40}
      - {series: 'tidemark_watermark_position{shard="0",node="a",watermark="durable"}', values: 5+1000x40}
      - {series: 'tidemark_watermark_position{shard="0",node="a",watermark="visible"}', values: 0+1000x40}
      - {series: 'tidemark_raft_term{shard="0",node="a"}', values: 2x20 3x20}
      - {series: 'tidemark_reads_total{shard="0",node="a",result="hit"}', values: 0+1000x40}
      - {series: 'tidemark_read_failures_total{shard="0",node="a",code="OVERLOADED"}', values: 0+1x40}
      - {series: 'tidemark_read_failures_total{shard="0",node="a",code="UNKNOWN_TABLE"}', values: 0+500x40}
      - {series: 'tidemark_failover_expected_seconds{shard="0",node="a"}', values: 1.3x40}
      - {series: 'tidemark_machine_run_share{shard="0",node="a"}', values: 0.9x40}
      - {series: 'tidemark_commit_latency_seconds_bucket{shard="0",le="0.1"}', values: 0+999x40}
      - {series: 'tidemark_commit_latency_seconds_bucket{shard="0",le="+Inf"}', values: 0+1000x40}
      - {series: 'tidemark_group_lag_transactions{shard="0",node="a",group="g"}', values: 400x40}
      - {series: 'tidemark_log_half_retention_transactions{shard="0",node="a"}', values: 500x40}
      - {series: 'disk_free_bytes{job="tidemark",node="a"}', values: 50x40}
      - {series: 'disk_total_bytes{job="tidemark",node="a"}', values: 100x40}
      - {series: 'tidemark_certificate_expiry_timestamp_seconds{node="a"}', values: 9000000x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: only lost and degraded gateways raise alerts
    interval: 1m
    input_series:
      - {series: 'up{job="tidemark",shard="0",node="a"}', values: 1x90}
      - {series: 'tidemark_node_role{shard="0",node="a",role="primary"}', values: 1x90}
      - {series: 'up{job="tidemark-gateway",zone="a",node="g1"}', values: 1x90}
      - {series: 'up{job="tidemark-gateway",zone="b",node="g2"}', values: 1x70}
      - {series: 'tidemark_gateway_silent_shards{node="g1"}', values: 0x70 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 70m, exp_samples: []}
      - expr: count by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 85m
        exp_samples:
          - {labels: '{alertname="TidemarkGatewaysLost",zone="b"}', value: 1}
          - {labels: '{alertname="TidemarkGatewayDegraded"}', value: 1}

  - name: no discovered node raises an alert
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidemarkNoTargets"}', value: 1}

  - name: each failure raises its alert
    interval: 30s
    input_series:
      - {series: 'up{job="tidemark",shard="1",node="down"}', values: 0x40}
      - {series: 'tidemark_node_role{shard="0",node="b",role="recovering"}', values: 1x40}
      - {series: 'tidemark_watermark_position{shard="0",node="a",watermark="durable"}', values: 5+1000x40}
      - {series: 'tidemark_watermark_position{shard="0",node="b",watermark="durable"}', values: 5x40}
      - {series: 'tidemark_watermark_position{shard="0",node="b",watermark="visible"}', values: 5x40}
      - {series: 'tidemark_raft_term{shard="0",node="a"}', values: 0+1x40}
      - {series: 'tidemark_raft_failures_total{node="a"}', values: 0x30 1x10}
      - {series: 'tidemark_quarantine_promotions_total{node="a"}', values: 0x30 1x10}
      - {series: 'tidemark_quarantine_tables{node="a"}', values: 1x40}
      - {series: 'tidemark_quarantine_clone_pending{node="a"}', values: 0x40}
      - {series: 'tidemark_stream_decode_fallbacks_total{node="a"}', values: 0x30 1x10}
      - {series: 'tidemark_failover_expected_seconds{shard="0",node="a"}', values: 9x40}
      - {series: 'tidemark_machine_run_share{shard="0",node="a"}', values: 0.4x40}
      - {series: 'tidemark_commit_latency_seconds_bucket{shard="0",le="0.1"}', values: 0+90x40}
      - {series: 'tidemark_commit_latency_seconds_bucket{shard="0",le="0.25"}', values: 0+100x40}
      - {series: 'tidemark_commit_latency_seconds_bucket{shard="0",le="+Inf"}', values: 0+100x40}
      - {series: 'tidemark_group_lag_transactions{shard="2",node="c",group="g"}', values: 600x40}
      - {series: 'tidemark_log_half_retention_transactions{shard="2",node="c"}', values: 500x40}
      - {series: 'tidemark_stream_failed{node="a"}', values: 1x40}
      - {series: 'tidemark_repair_undecided_tables{shard="0",node="a"}', values: 1x40}
      - {series: 'tidemark_repair_keys_total{shard="0",node="a"}', values: 0x40}
      - {series: 'tidemark_comparison_differences_total{shard="0",node="a"}', values: 0x30 1x10}
      - {series: 'tidemark_comparison_age_seconds{shard="0",node="a"}', values: 700000x40}
      - {series: 'tidemark_read_latency_seconds_bucket{node="a",le="0.025"}', values: 0+90x40}
      - {series: 'tidemark_read_latency_seconds_bucket{node="a",le="0.05"}', values: 0+100x40}
      - {series: 'tidemark_read_latency_seconds_bucket{node="a",le="+Inf"}', values: 0+100x40}
      - {series: 'tidemark_reads_total{shard="0",node="a",result="hit"}', values: 0+1000x40}
      - {series: 'tidemark_read_failures_total{shard="0",node="a",code="OVERLOADED"}', values: 0+50x40}
      - {series: 'tidemark_group_lag_transactions{group="search"}', values: 200000x40}
      - {series: 'disk_free_bytes{job="tidemark",node="a"}', values: 5x40}
      - {series: 'disk_total_bytes{job="tidemark",node="a"}', values: 100x40}
      - {series: 'tidemark_certificate_expiry_timestamp_seconds{node="a"}', values: 86400x40}
      - {series: 'tidemark_config_reload_failing{node="a"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TidemarkShardHasNoPrimary"}', value: 1}
          - {labels: '{alertname="TidemarkEventsStopped"}', value: 1}
          - {labels: '{alertname="TidemarkDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="TidemarkNodeDown"}', value: 1}
          - {labels: '{alertname="TidemarkEventsUndecodable"}', value: 1}
          - {labels: '{alertname="TidemarkPrimaryQuarantined"}', value: 1}
          - {labels: '{alertname="TidemarkTablesQuarantined"}', value: 1}
          - {labels: '{alertname="TidemarkNodeRecovering"}', value: 1}
          - {labels: '{alertname="TidemarkReplicaLagging"}', value: 1}
          - {labels: '{alertname="TidemarkFrequentElections"}', value: 1}
          - {labels: '{alertname="TidemarkLogStorageFailing"}', value: 1}
          - {labels: '{alertname="TidemarkRepairNeedsOperator"}', value: 1}
          - {labels: '{alertname="TidemarkCopiesDiffered"}', value: 1}
          - {labels: '{alertname="TidemarkComparisonOverdue"}', value: 1}
          - {labels: '{alertname="TidemarkReadsSlow"}', value: 1}
          - {labels: '{alertname="TidemarkReadsRefused"}', value: 1}
          - {labels: '{alertname="TidemarkConsumerGroupLagging"}', value: 1}
          - {labels: '{alertname="TidemarkFailoverSlow"}', value: 1}
          - {labels: '{alertname="TidemarkCommitsSlow"}', value: 1}
          - {labels: '{alertname="TidemarkMachineSlow"}', value: 1}
          - {labels: '{alertname="TidemarkGroupOffsetExpiring"}', value: 1}
          - {labels: '{alertname="TidemarkCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TidemarkConfigReloadFailing"}', value: 1}

  - name: a shard without failover alerts within a minute, unless a node's own alert covers it
    interval: 30s
    input_series:
      - {series: 'tidemark_failover_expected_seconds{shard="0",node="a"}', values: Inf Inf Inf}
      - {series: 'tidemark_failover_expected_seconds{shard="1",node="b"}', values: Inf Inf Inf}
      - {series: 'up{job="tidemark",shard="1",node="c"}', values: 0x2}
      - {series: 'up{job="tidemark",shard="0",node="d",is_voter="false"}', values: 0x2}
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertname="TidemarkFailoverImpossible",alertstate="firing"})
        eval_time: 30s
        exp_samples:
          - {labels: '{shard="0"}', value: 1}

  - name: only the shard whose archive fails raises the archive's alerts
    interval: 1m
    input_series:
      - {series: 'tidemark_archive_lag_seconds{shard="0",node="a"}', values: 3x400}
      - {series: 'tidemark_archive_lag_seconds{shard="0",node="partitioned"}', values: 0+60x400}
      - {series: 'tidemark_archive_gaps_total{shard="0",node="a"}', values: 1x400}
      - {series: 'tidemark_archive_restorable{shard="0",node="a"}', values: 0x100 1x300}
      - {series: 'tidemark_archive_backup_age_seconds{shard="0",node="a"}', values: 90000x400}
      - {series: 'tidemark_archive_backup_interval_seconds{shard="0",node="a"}', values: 86400x400}
      - {series: 'tidemark_archive_lag_seconds{shard="1",node="b"}', values: 0+60x400}
      - {series: 'tidemark_archive_gaps_total{shard="1",node="b"}', values: 0x350 1x50}
      - {series: 'tidemark_archive_restorable{shard="1",node="b"}', values: 0x400}
      - {series: 'tidemark_archive_backup_age_seconds{shard="1",node="b"}', values: 180000x400}
      - {series: 'tidemark_archive_backup_interval_seconds{shard="1",node="b"}', values: 86400x400}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing",shard!=""})
        eval_time: 380m
        exp_samples:
          - {labels: '{alertname="TidemarkArchiveLagging",shard="1"}', value: 1}
          - {labels: '{alertname="TidemarkArchiveGap",shard="1"}', value: 1}
          - {labels: '{alertname="TidemarkArchiveNotRestorable",shard="1"}', value: 1}
          - {labels: '{alertname="TidemarkBackupOverdue",shard="1"}', value: 1}
