# Prometheus alert rules. They expect the job "relaymem" and a "cluster" label on each target; see docs/guides/monitor.md.
groups:
  # S1: a paused lease holder resumes
  - name: relaymem-paused-leader
    rules:
      - alert: RelaymemNodePaused
        expr: increase(relaymem_pauses_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The node did not run for longer than its view was valid.

      - alert: RelaymemTwoWriteAuthorities
        expr: sum by (cluster) (relaymem_accepts_writes) > 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Two nodes claim to accept writes.

      - alert: RelaymemLegacyLeaderAfterFence
        expr: >-
          relaymem_accepts_writes == 1
          and on (cluster, instance) relaymem_owner{owner="legacy"} == 1
          and on (cluster) relaymem_owner{owner="raft"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A lease holder claims writes although Raft owns them.

      - alert: RelaymemDigestsDiffer
        expr: max by (cluster) (relaymem_digests_differ) == 1
        labels: { severity: critical }
        annotations:
          summary: The latest digest check found different states.

  # S2: health and the write path name different leaders
  - name: relaymem-one-view
    rules:
      - alert: RelaymemLeaderDisagreement
        expr: max by (cluster) (relaymem_leader > 0) != min by (cluster) (relaymem_leader > 0)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The nodes name different leaders.

      - alert: RelaymemWritesRefusedDespiteLeader
        expr: >-
          sum by (cluster) (rate(relaymem_errors_total{code="NO_LEADER"}[1m])) > 0
          and max by (cluster) (relaymem_accepts_writes) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Writes get NO_LEADER although a node accepts writes.

  # S3: followers fall behind
  - name: relaymem-lag
    rules:
      - alert: RelaymemFollowerLagging
        expr: relaymem_lag_entries > 16384
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The node is so far behind that it refuses recalls.

      - alert: RelaymemRecallsRefusedAsBehind
        expr: sum by (cluster, instance) (rate(relaymem_errors_total{code="REPLICA_BEHIND"}[1m])) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Recalls get REPLICA_BEHIND.

  # Availability
  - name: relaymem-availability
    rules:
      - alert: RelaymemNoLeader
        expr: count by (cluster) (up{job="relaymem"}) unless max by (cluster) (relaymem_accepts_writes) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node accepts writes.

      - alert: RelaymemNodeDown
        expr: max by (cluster, instance) (up{job="relaymem"}) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node does not answer scrapes.

      - alert: RelaymemNoFaultTolerance
        expr: >-
          sum by (cluster) (relaymem_disk_status{disk_status="current"})
          <= floor(max by (cluster) (relaymem_nodes) / 2) + 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The current nodes are at most a bare majority.

      - alert: RelaymemRecoveryStalled
        expr: max by (cluster, instance) (relaymem_disk_status{disk_status="current"}) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The node has not rejoined its cluster.

      - alert: RelaymemHandoffStalled
        expr: >-
          max by (cluster) (relaymem_phase{phase="sealing"}) == 1
          unless max by (cluster) (relaymem_owner{owner="raft"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The handoff has begun, but its fence has not committed.

  # Clocks
  - name: relaymem-clocks
    rules:
      - alert: RelaymemClockOffset
        expr: abs(relaymem_clock_offset_seconds - relaymem_cluster_clock_offset_seconds) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A node's wall clock is more than 1 s from its cluster's median.

      - alert: RelaymemClocksStepped
        expr: >-
          min by (cluster) (
            max_over_time(relaymem_cluster_clock_offset_seconds[1h]) - min_over_time(relaymem_cluster_clock_offset_seconds[1h])
          ) > 1
        labels: { severity: warning }
        annotations:
          summary: The median wall clock was stepped by more than 1 s in the last hour.

  # Capacity
  - name: relaymem-capacity
    rules:
      - alert: RelaymemMemoryNearlyFull
        expr: >-
          max by (cluster) (
            (relaymem_memory_logical_bytes + relaymem_request_id_fingerprint_bytes) / relaymem_memory_max_bytes
          ) > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Memories and request id fingerprints take more than 90% of max-memory.

      - alert: RelaymemFingerprintsGrowing
        expr: max by (cluster) (relaymem_request_id_fingerprint_bytes / relaymem_memory_max_bytes) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Request ids other than UUIDv7 take more than 10% of max-memory.

      - alert: RelaymemFingerprintsNearlyFull
        expr: max by (cluster) (relaymem_request_id_fingerprints / relaymem_request_id_max_fingerprints) > 0.7
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Request ids other than UUIDv7 have reached 70% of max-fingerprints.

      - alert: RelaymemOverloaded
        expr: sum by (cluster, instance) (rate(relaymem_errors_total{code="OVERLOADED"}[1m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Requests get OVERLOADED.

      - alert: RelaymemSlowRequests
        expr: >-
          histogram_quantile(0.99, sum by (cluster, le) (rate(relaymem_request_duration_seconds_bucket[1m]))) > 0.016
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than 1% of the requests take over 16 ms.

      - alert: RelaymemNodeImpaired
        expr: avg_over_time(relaymem_impairment[1m]) > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The node is a bad leader: {{ $labels.impairment }}."

      - alert: RelaymemLeaderResigned
        expr: increase(relaymem_resignations_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The node resigned because it lacked CPU time, lost packets or was unreachable from clients.

      - alert: RelaymemSlowDisk
        expr: rate(relaymem_wal_sync_seconds_total[1m]) / rate(relaymem_wal_syncs_total[1m]) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An fsync takes more than 10 ms on average.

  - name: relaymem-security
    rules:
      - alert: RelaymemTokensFileNotCurrent
        expr: relaymem_tokens_file_invalid + relaymem_tokens_file_outdated > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node cannot load its tokens file, or that file lists a revoked token.
      - alert: RelaymemCertificateExpiring
        expr: relaymem_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: The node's certificate or its issuer expires within 14 days.
      - alert: RelaymemCredentialFilesInvalid
        expr: relaymem_credential_files_invalid == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node cannot load its changed TLS files or secret, and would not start again.
