# Run it with `promtool test rules`. The clock starts at the Unix epoch, so AnabranchFailover's
# value of 0 for "never" would count as recent in the first 15 minutes. No case evaluates it then.
rule_files:
  - ../../../../deploy/prometheus/alerts.yaml
evaluation_interval: 1m
tests:
  - name: A restart resets counters and takes a minute to find leaders, and raises no alert
    interval: 1m
    input_series:
      - series: 'up{job="anabranch", site="east", instance="east-1"}'
        values: '1x19 0 1 1x20'
      - series: 'anabranch_membership_slow{job="anabranch", site="east", instance="east-1", resource="disk"}'
        values: '0x19 stale 0 0x20'
      - series: 'anabranch_clock_correction_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '0x19 stale 0 0x20'
      - series: 'anabranch_membership_replicas{job="anabranch", site="east", instance="east-1", state="leaderless"}'
        values: '0x19 stale 3 0x20'
      - series: 'anabranch_membership_replicas{job="anabranch", site="east", instance="east-1", state="degraded"}'
        values: '0x19 stale 3 0x20'
      - series: 'anabranch_archive_lag_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '30x19 stale 30 30x20'
      - series: 'anabranch_archive_failures_total{job="anabranch", site="east", instance="east-1"}'
        values: '4x19 stale 0 0x20'
      - series: 'anabranch_archive_damaged_reads_total{job="anabranch", site="east", instance="east-1"}'
        values: '1x19 stale 0 0x20'
      - series: 'anabranch_reconciliation_quarantines_total{job="anabranch", site="east", instance="east-1"}'
        values: '1x19 stale 0 0x20'
      - series: 'anabranch_task_queue_backlog{job="anabranch", site="east", instance="east-1", namespace="default", task_queue="orders", type="workflow"}'
        values: '3x19 stale 900 3x20'
      - series: 'anabranch_failover_last_timestamp_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '0x19 stale 0 0x20'
      - series: 'disk_free_bytes{job="anabranch", site="east", instance="east-1"}'
        values: '50x19 stale 50 50x20'
      - series: 'disk_total_bytes{job="anabranch", site="east", instance="east-1"}'
        values: '100x19 stale 100 100x20'
      - series: 'anabranch_lease_remaining_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '4x19 stale 0 4x20'
      - series: 'anabranch_replication_pending_age_seconds{job="anabranch", site="east", instance="east-1", peer="west"}'
        values: '0x19 stale 60 0x20'
      - series: 'anabranch_reconciliation_switches_total{job="anabranch", site="east", instance="east-1", namespace="default"}'
        values: '7x19 stale 0 0x20'
      - series: 'anabranch_reconciliation_signals_late_total{job="anabranch", site="east", instance="east-1", namespace="default"}'
        values: '2x19 stale 0 0x20'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 21m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 26m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []

  - name: A deployment of one site has no lease and no replication, and raises no alert
    interval: 1m
    input_series:
      - series: 'up{job="anabranch", site="east", instance="east-1"}'
        values: '1x40'
      - series: 'anabranch_membership_slow{job="anabranch", site="east", instance="east-1", resource="disk"}'
        values: '0x40'
      - series: 'anabranch_clock_correction_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '0x40'
      - series: 'anabranch_membership_replicas{job="anabranch", site="east", instance="east-1", state="leaderless"}'
        values: '0x40'
      - series: 'anabranch_membership_replicas{job="anabranch", site="east", instance="east-1", state="degraded"}'
        values: '0x40'
      - series: 'anabranch_archive_lag_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '30x40'
      - series: 'anabranch_archive_failures_total{job="anabranch", site="east", instance="east-1"}'
        values: '0x40'
      - series: 'anabranch_archive_damaged_reads_total{job="anabranch", site="east", instance="east-1"}'
        values: '0x40'
      - series: 'anabranch_reconciliation_quarantines_total{job="anabranch", site="east", instance="east-1"}'
        values: '0x40'
      - series: 'anabranch_task_queue_backlog{job="anabranch", site="east", instance="east-1", namespace="default", task_queue="orders", type="workflow"}'
        values: '3x40'
      - series: 'anabranch_failover_last_timestamp_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '0x40'
      - series: 'disk_free_bytes{job="anabranch", site="east", instance="east-1"}'
        values: '50x40'
      - series: 'disk_total_bytes{job="anabranch", site="east", instance="east-1"}'
        values: '100x40'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []

  - name: A node that stays down
    interval: 1m
    input_series:
      - series: 'up{job="anabranch", site="east", instance="east-1"}'
        values: '1x4 0x10'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="AnabranchNodeDown"}', value: 1}

  - name: A node is slow, its clock is behind, and its disk fills
    interval: 1m
    input_series:
      - series: 'anabranch_membership_slow{job="anabranch", site="east", instance="east-1", resource="disk"}'
        values: '0x4 1 0x20'
      - series: 'anabranch_clock_correction_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '0x4 -3600x4 0x20'
      - series: 'disk_free_bytes{job="anabranch", site="east", instance="east-1"}'
        values: '50x4 10x20'
      - series: 'disk_total_bytes{job="anabranch", site="east", instance="east-1"}'
        values: '100x30'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="AnabranchNodeSlow"}', value: 1}
          - {labels: '{alertname="AnabranchClockWrong"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="AnabranchDiskAlmostFull"}', value: 1}

  - name: The reserve of a small disk exceeds 15%, and the alert still precedes it
    interval: 1m
    input_series:
      - series: 'disk_free_bytes{job="anabranch", site="east", instance="east-1", path="/data"}'
        values: '45x9 35x10'
      - series: 'disk_total_bytes{job="anabranch", site="east", instance="east-1", path="/data"}'
        values: '100x20'
      - series: 'anabranch_disk_reserve_bytes{job="anabranch", site="east", instance="east-1"}'
        values: '30x20'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="AnabranchDiskAlmostFull"}', value: 1}

  - name: A failover is reported for 15 minutes
    interval: 1m
    input_series:
      - series: 'anabranch_failover_last_timestamp_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '0x19 1200x30'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="AnabranchFailover"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 36m
        exp_samples: []

  - name: Groups lack a leader or a member
    interval: 1m
    input_series:
      - series: 'anabranch_membership_replicas{job="anabranch", site="east", instance="east-1", state="leaderless"}'
        values: '1x4 0x20'
      - series: 'anabranch_membership_replicas{job="anabranch", site="east", instance="east-1", state="degraded"}'
        values: '2x25'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="AnabranchGroupWithoutLeader"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="AnabranchReplicasDegraded"}', value: 1}

  - name: One node without a lease is no outage of its site
    interval: 1m
    input_series:
      - series: 'anabranch_lease_remaining_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '0x20'
      - series: 'anabranch_lease_remaining_seconds{job="anabranch", site="east", instance="east-2"}'
        values: '4x9 0x10'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="AnabranchLeaseLost"}', value: 1}

  - name: The standby sites fall behind
    interval: 1m
    input_series:
      - series: 'anabranch_replication_pending_age_seconds{job="anabranch", site="east", instance="east-1", peer="west"}'
        values: '0x4 60+60x10'
      - series: 'anabranch_multisite_waiting_partitions{job="anabranch", site="east", instance="east-1"}'
        values: '0x4 8x10'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="AnabranchReplicationLagHigh"}', value: 1}
          - {labels: '{alertname="AnabranchMultiSiteStepsWaiting"}', value: 1}

  - name: A rollback with each kind of outcome
    interval: 1m
    input_series:
      - series: 'anabranch_reconciliation_switches_total{job="anabranch", site="east", instance="east-1", namespace="default"}'
        values: '0x4 1x40'
      - series: 'anabranch_reconciliation_signals_late_total{job="anabranch", site="east", instance="east-1", namespace="default"}'
        values: '0x4 1x40'
      - series: 'anabranch_reconciliation_runs_reopened_total{job="anabranch", site="east", instance="east-1", namespace="default"}'
        values: '0x4 1x40'
      - series: 'anabranch_reconciliation_inputs_dropped_total{job="anabranch", site="east", instance="east-1", namespace="default"}'
        values: '0x4 1x40'
      - series: 'anabranch_reconciliation_quarantines_total{job="anabranch", site="east", instance="east-1"}'
        values: '0x4 1x40'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="AnabranchHistoryRolledBack"}', value: 1}
          - {labels: '{alertname="AnabranchLateSignals"}', value: 1}
          - {labels: '{alertname="AnabranchRunsReopened"}', value: 1}
          - {labels: '{alertname="AnabranchInputsDropped"}', value: 1}
          - {labels: '{alertname="AnabranchWorkflowQuarantined"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []

  - name: A site that returns has switched before its first scrape, so only the tail shows the rollback
    interval: 1m
    input_series:
      - series: 'anabranch_reconciliation_switches_total{job="anabranch", site="east", instance="east-1", namespace="default"}'
        values: '_x5 3x10'
      - series: 'anabranch_reconciliation_tails_total{job="anabranch", site="west", instance="west-1", namespace="default"}'
        values: '0x4 3x10'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="AnabranchHistoryRolledBack"}', value: 1}

  - name: A reconciliation does not finish
    interval: 1m
    input_series:
      - series: 'anabranch_reconciliation_inputs_pending{job="anabranch", site="east", instance="east-1"}'
        values: '5x20'
      - series: 'anabranch_reconciliation_backlog{job="anabranch", site="east", instance="east-1"}'
        values: '5x20'
      - series: 'anabranch_reconciliation_steps_stalled{job="anabranch", site="east", instance="east-1"}'
        values: '5x20'
      - series: 'anabranch_failover_unknown_workflow_calls_total{job="anabranch", site="east", instance="east-1", namespace="default"}'
        values: '0+10x20'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="AnabranchStepsStalled"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="AnabranchStepsStalled"}', value: 1}
          - {labels: '{alertname="AnabranchInputsPending"}', value: 1}
          - {labels: '{alertname="AnabranchRebuildBacklog"}', value: 1}
          - {labels: '{alertname="AnabranchUnknownWorkflows"}', value: 1}

  - name: Standby sites have the same backlog, which counts once
    interval: 1m
    input_series:
      - series: 'anabranch_task_queue_backlog{job="anabranch", site="east", instance="east-1", namespace="default", task_queue="orders", type="activity"}'
        values: '40x14 80x15'
      - series: 'anabranch_task_queue_backlog{job="anabranch", site="west", instance="west-1", namespace="default", task_queue="orders", type="activity"}'
        values: '40x14 80x15'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 26m
        exp_samples:
          - {labels: '{alertname="AnabranchTaskBacklog"}', value: 1}

  - name: A tenth of the calls is refused, after a period of client errors
    interval: 1m
    input_series:
      - series: 'anabranch_frontend_requests_total{job="anabranch", site="east", instance="east-1", code="OK"}'
        values: '0+90x30'
      - series: 'anabranch_frontend_requests_total{job="anabranch", site="east", instance="east-1", code="NOT_FOUND"}'
        values: '0+50x9 450x20'
      - series: 'anabranch_frontend_requests_total{job="anabranch", site="east", instance="east-1", code="RESOURCE_EXHAUSTED"}'
        values: '0x9 10+10x20'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="AnabranchRequestsRefused"}', value: 1}

  - name: The archive's store fails, and then lacks an object
    interval: 1m
    input_series:
      - series: 'anabranch_archive_failures_total{job="anabranch", site="east", instance="east-1"}'
        values: '0+6x34 204x10'
      - series: 'anabranch_archive_lag_seconds{job="anabranch", site="east", instance="east-1"}'
        values: '0+60x34 30x10'
      - series: 'anabranch_archive_damaged_reads_total{job="anabranch", site="east", instance="east-1"}'
        values: '0x39 1x5'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AnabranchArchiveFailing"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 32m
        exp_samples:
          - {labels: '{alertname="AnabranchArchiveFailing"}', value: 1}
          - {labels: '{alertname="AnabranchArchiveBehind"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 42m
        exp_samples:
          - {labels: '{alertname="AnabranchArchiveDamaged"}', value: 1}
