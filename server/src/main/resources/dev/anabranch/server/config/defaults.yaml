# The value of every key that a configuration file omits.
# docs/configuration.md describes each key.
partitions: 128
replicas: 3
listen:
  client: 127.0.0.1:7233
  peer: 127.0.0.1:7234
  http: 127.0.0.1:7235
namespaces: []
membership:
  dead-node-timeout: 5m
  trust-restarted-disks: false
  shutdown-timeout: 20s
replication:
  log-limit: 1GiB
retention:
  grace-period: 24h
archive:
  interval: 1m
s3:
  use-default-credentials: false
resources:
  event-loops: 0
  background-threads: 0
  network-threads: 0
  min-loop-cycle: 0ms
  store-memory: 512MiB
  workflow-cache-size: 0
  disk-cache-size: 0
  log-segment-size: 64MiB
  retained-log-size: 4GiB
  transfer-rate: 1GiB
  replication-connections: 4
  standby-warm-up: true
  startup-warm-up: true
reconciliation:
  pacing: true
  rebuild-from-checkpoints: true
  tombstone-retention: 24h
security:
  api-keys: []
log:
  format: text
  level: info
