groups:
  - name: anabranch
    rules:
      - alert: AnabranchNodeDown
        expr: up{job="anabranch"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/node-failures.md#restarts-and-old-disks
          summary: "{{ $labels.instance }} does not answer"
          description: "Restart it. Its replicas are rebuilt elsewhere after membership.dead-node-timeout."
      - alert: AnabranchNodeSlow
        expr: max_over_time(anabranch_membership_slow[5m]) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/slow-nodes.md#return
          summary: "{{ $labels.instance }} was evicted for its slow {{ $labels.resource }}"
          description: "It returns by itself once it is as fast as its peers. Otherwise repair it, or run `anabranch node remove`."
      - alert: AnabranchClockWrong
        expr: abs(anabranch_clock_correction_seconds) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/retention.md#clocks
          summary: "The wall clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}"
          description: "The node uses the other clocks' median. Fix its time synchronization, because a second wrong clock can delete runs early."
      - alert: AnabranchFailover
        expr: time() - max(anabranch_failover_last_timestamp_seconds) < 900
        labels: {severity: warning}
        annotations:
          runbook: docs/failover.md#after-a-forced-or-automatic-failover
          summary: "A failover completed or aborted {{ $value | humanizeDuration }} ago"
          description: "Run `anabranch namespace describe` for its cause and its lag window."
      - alert: AnabranchGroupWithoutLeader
        expr: max by (site) (anabranch_membership_replicas{state="leaderless"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/node-failures.md#restarts-and-old-disks
          summary: "A group at {{ $labels.site }} has no leader"
          description: "Run `anabranch node list`, and restart the nodes that are down."
      - alert: AnabranchReplicasDegraded
        expr: sum by (site) (anabranch_membership_replicas{state="degraded"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook: docs/node-failures.md
          summary: "{{ $value }} groups led at {{ $labels.site }} have a lagging member"
          description: "One more failure can stop them. Run `anabranch node list`."
      - alert: AnabranchLeaseLost
        expr: max by (site) (anabranch_lease_remaining_seconds) <= 0
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/failover.md#check-a-namespace
          summary: "{{ $labels.site }} has no lease and refuses writes"
          description: "Check its links to the other sites. Run `anabranch namespace describe`."
      - alert: AnabranchMultiSiteStepsWaiting
        expr: sum by (site) (anabranch_multisite_waiting_partitions) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/multi-site-durability.md#when-no-second-site-is-current
          summary: "Multi-site steps at {{ $labels.site }} wait for a second site"
          description: No standby site is reachable and current. Restore one, or remove the namespace's setting.
      - alert: AnabranchUnknownWorkflows
        expr: sum by (site, namespace) (rate(anabranch_failover_unknown_workflow_calls_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/control-operations.md#unknown-workflows
          summary: "Requests in {{ $labels.namespace }} fail because their workflows' starts can be stranded"
          description: >-
            Bring the earlier active site back, or retire it. To answer NOT_FOUND instead, run
            `anabranch namespace update {{ $labels.namespace }} --unknown-workflow-timeout 10m`.
      - alert: AnabranchReplicationLagHigh
        expr: max by (site, peer) (anabranch_replication_pending_age_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook: docs/failover.md#check-a-namespace
          summary: "{{ $labels.peer }} is {{ $value | humanizeDuration }} behind {{ $labels.site }}"
          description: "A forced failover would roll back that much. Check the link and the standby site."
      - alert: AnabranchHistoryRolledBack
        expr: sum by (site, namespace) (increase(anabranch_reconciliation_switches_total[10m])) > 0 or sum by (site, namespace) (increase(anabranch_reconciliation_tails_total[10m])) > 0
        labels: {severity: info}
        annotations:
          runbook: docs/reconciliation.md#read-a-rollback-record
          summary: "Histories of namespace {{ $labels.namespace }} have rolled back, as seen at {{ $labels.site }}"
          description: "Run `anabranch rollback steps` to see the steps that can have run twice."
      - alert: AnabranchInputsPending
        expr: sum by (site) (anabranch_reconciliation_inputs_pending) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/reconciliation.md#signals
          summary: "{{ $value }} inputs at {{ $labels.site }} await re-injection"
          description: "The active site re-injects them once it has the losing branches. Check replication."
      - alert: AnabranchLateSignals
        expr: sum by (site, namespace) (increase(anabranch_reconciliation_signals_late_total[30m])) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/reconciliation.md#deliver-a-late-signal
          summary: "Re-injected signals of namespace {{ $labels.namespace }} at {{ $labels.site }} found no open run"
          description: "Run `anabranch rollback late-signals`, and deliver those that matter."
      - alert: AnabranchRunsReopened
        expr: sum by (site, namespace) (increase(anabranch_reconciliation_runs_reopened_total[30m])) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/reconciliation.md#reopened-runs
          summary: "Re-injected signals of namespace {{ $labels.namespace }} at {{ $labels.site }} have reopened closed runs"
          description: "Run `anabranch rollback list`. Clients can have read results that the new runs replace."
      - alert: AnabranchInputsDropped
        expr: sum by (site, namespace) (increase(anabranch_reconciliation_inputs_dropped_total[30m])) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/reconciliation.md#dropped-operations
          summary: "Acknowledged control operations of namespace {{ $labels.namespace }} have rolled back at {{ $labels.site }}"
          description: "Run `anabranch rollback dropped-inputs`, and tell their senders."
      - alert: AnabranchStepsStalled
        expr: sum by (site) (anabranch_reconciliation_steps_stalled) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/failover.md#after-a-forced-or-automatic-failover
          summary: "{{ $value }} steps at {{ $labels.site }} started before a failover, and time out in over 5 minutes"
          description: "If the old site's workers are gone, run `anabranch workflow retry-steps --started-at SITE`."
      - alert: AnabranchRebuildBacklog
        expr: sum by (site) (anabranch_reconciliation_backlog) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/reconciliation.md#pacing
          summary: "{{ $value }} workflows at {{ $labels.site }} await a rebuild"
          description: "Rebuilds yield to live traffic. Add capacity if the count does not fall."
      - alert: AnabranchWorkflowQuarantined
        expr: sum by (site) (increase(anabranch_reconciliation_quarantines_total[30m])) > 0
        labels: {severity: critical}
        annotations:
          runbook: docs/reconciliation.md#quarantine
          summary: "A workflow at {{ $labels.site }} could not be rebuilt"
          description: "`anabranch namespace describe` names it."
      - alert: AnabranchTaskBacklog
        expr: >-
          max by (namespace, task_queue, type)
          (sum by (site, namespace, task_queue, type) (min_over_time(anabranch_task_queue_backlog[5m]))) > 50
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/task-queues.md#statistics
          summary: "{{ $value }} {{ $labels.type }} tasks wait in {{ $labels.namespace }}/{{ $labels.task_queue }}"
          description: "Run `anabranch task-queue list`. Add workers, or raise the queue's limits."
      - alert: AnabranchRequestsRefused
        expr: >-
          sum by (site) (rate(anabranch_frontend_requests_total{code=~"RESOURCE_EXHAUSTED|UNAVAILABLE|INTERNAL"}[5m]))
          / sum by (site) (rate(anabranch_frontend_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/limits.md#load
          summary: "{{ $value | humanizePercentage }} of the calls at {{ $labels.site }} fail"
          description: "The site is overloaded or partly unavailable. Check the other alerts, then add nodes."
      - alert: AnabranchArchiveFailing
        expr: sum by (site) (increase(anabranch_archive_failures_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/archive.md#when-the-store-fails
          summary: "{{ $labels.site }} cannot use the object store of an archive"
          description: "The nodes log the store's error. Closed runs stay on their disks until it is fixed."
      - alert: AnabranchArchiveBehind
        expr: max by (site) (anabranch_archive_lag_seconds) > 1800
        labels: {severity: warning}
        annotations:
          runbook: docs/archive.md#when-the-store-fails
          summary: "The archive is {{ $value | humanizeDuration }} behind at {{ $labels.site }}"
          description: "Check the object store, and that all sites are up. Retention waits for the archive."
      - alert: AnabranchArchiveDamaged
        expr: increase(anabranch_archive_damaged_reads_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          runbook: docs/archive.md#when-the-store-fails
          summary: "{{ $labels.instance }} has found a missing or damaged object in an archive"
          description: "The node's log names the object. Restore it from the store's own copies."
      - alert: AnabranchDiskAlmostFull
        expr: >-
          disk_free_bytes{job="anabranch"} / disk_total_bytes < 0.15
          or disk_free_bytes{job="anabranch"} / disk_total_bytes
          < on (job, instance) group_left 0.1 + anabranch_disk_reserve_bytes / on (job, instance) disk_total_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          runbook: docs/node-failures.md#recover-from-a-full-disk
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
          description: "A site with full disks refuses new work, and a node without space halts. Add space or delete closed runs."
