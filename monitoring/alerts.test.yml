# Run with `promtool test rules alerts.test.yml`. Each case is healthy at the first evaluation and faulty at the second.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - series: relaymem_pauses_total{cluster="c1", instance="n1"}
        values: 0x19 0+1x19
    alert_rule_test:
      - { alertname: RelaymemNodePaused, eval_time: 9m }
      - alertname: RelaymemNodePaused
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: The node did not run for longer than its view was valid.

  - interval: 30s
    input_series:
      - series: relaymem_accepts_writes{cluster="c1", instance="n1"}
        values: 1x19 1x19
      - series: relaymem_accepts_writes{cluster="c1", instance="n2"}
        values: 0x19 1x19
    alert_rule_test:
      - { alertname: RelaymemTwoWriteAuthorities, eval_time: 9m }
      - alertname: RelaymemTwoWriteAuthorities
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: critical, cluster: c1 }
            exp_annotations:
              summary: Two nodes claim to accept writes.

  - interval: 30s
    input_series:
      - series: relaymem_accepts_writes{cluster="c1", instance="n1"}
        values: 1x19 1x19
      - series: relaymem_owner{cluster="c1", instance="n1", owner="legacy"}
        values: 1x19 1x19
      - series: relaymem_owner{cluster="c1", instance="n2", owner="raft"}
        values: 0x19 1x19
    alert_rule_test:
      - { alertname: RelaymemLegacyLeaderAfterFence, eval_time: 9m }
      - alertname: RelaymemLegacyLeaderAfterFence
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: critical, cluster: c1, instance: n1 }
            exp_annotations:
              summary: A lease holder claims writes although Raft owns them.

  - interval: 30s
    input_series:
      - series: relaymem_digests_differ{cluster="c1", instance="n1"}
        values: 0x19 1x19
    alert_rule_test:
      - { alertname: RelaymemDigestsDiffer, eval_time: 9m }
      - alertname: RelaymemDigestsDiffer
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: critical, cluster: c1 }
            exp_annotations:
              summary: The latest digest check found different states.

  - interval: 30s
    input_series:
      - series: relaymem_leader{cluster="c1", instance="n1"}
        values: 1x19 1x19
      - series: relaymem_leader{cluster="c1", instance="n2"}
        values: 1x19 2x19
      - series: relaymem_leader{cluster="c1", instance="n3"}
        values: 0x19 0x19
    alert_rule_test:
      - { alertname: RelaymemLeaderDisagreement, eval_time: 9m }
      - alertname: RelaymemLeaderDisagreement
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: critical, cluster: c1 }
            exp_annotations:
              summary: The nodes name different leaders.

  - interval: 30s
    input_series:
      - series: relaymem_accepts_writes{cluster="c1", instance="n1"}
        values: 1x19 1x19
      - series: relaymem_errors_total{cluster="c1", instance="n2", code="NO_LEADER"}
        values: 0x19 0+50x19
    alert_rule_test:
      - { alertname: RelaymemWritesRefusedDespiteLeader, eval_time: 9m }
      - alertname: RelaymemWritesRefusedDespiteLeader
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: critical, cluster: c1 }
            exp_annotations:
              summary: Writes get NO_LEADER although a node accepts writes.

  - interval: 30s
    input_series:
      - series: relaymem_lag_entries{cluster="c1", instance="n1"}
        values: 16384x19 50000x19
    alert_rule_test:
      - { alertname: RelaymemFollowerLagging, eval_time: 9m }
      - alertname: RelaymemFollowerLagging
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: The node is so far behind that it refuses recalls.

  - interval: 30s
    input_series:
      - series: relaymem_errors_total{cluster="c1", instance="n1", code="REPLICA_BEHIND"}
        values: 0x19 0+100x19
    alert_rule_test:
      - { alertname: RelaymemRecallsRefusedAsBehind, eval_time: 9m }
      - alertname: RelaymemRecallsRefusedAsBehind
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: Recalls get REPLICA_BEHIND.

  - interval: 30s
    input_series:
      - series: up{cluster="c1", instance="n1", job="relaymem"}
        values: 1x19 0x19
      - series: relaymem_accepts_writes{cluster="c1", instance="n1"}
        values: 1x19 stale
    alert_rule_test:
      - { alertname: RelaymemNoLeader, eval_time: 9m }
      - alertname: RelaymemNoLeader
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: critical, cluster: c1 }
            exp_annotations:
              summary: No node accepts writes.

  - interval: 30s
    input_series:
      - series: up{cluster="c1", instance="n1", job="relaymem"}
        values: 1x19 0x19
    alert_rule_test:
      - { alertname: RelaymemNodeDown, eval_time: 9m }
      - alertname: RelaymemNodeDown
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: The node does not answer scrapes.

  - interval: 30s
    input_series:
      - series: relaymem_nodes{cluster="c1", instance="n1"}
        values: 3x19 3x19
      - series: relaymem_disk_status{cluster="c1", instance="n1", disk_status="current"}
        values: 1x19 1x19
      - series: relaymem_disk_status{cluster="c1", instance="n2", disk_status="current"}
        values: 1x19 1x19
      - series: relaymem_disk_status{cluster="c1", instance="n3", disk_status="current"}
        values: 1x19 0x19
    alert_rule_test:
      - { alertname: RelaymemNoFaultTolerance, eval_time: 9m }
      - alertname: RelaymemNoFaultTolerance
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: critical, cluster: c1 }
            exp_annotations:
              summary: The current nodes are at most a bare majority.

  - interval: 30s
    input_series:
      - series: relaymem_disk_status{cluster="c1", instance="n1", disk_status="current"}
        values: 1x9 0x80
    alert_rule_test:
      - { alertname: RelaymemRecoveryStalled, eval_time: 9m }
      - alertname: RelaymemRecoveryStalled
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: The node has not rejoined its cluster.

  - interval: 30s
    input_series:
      - series: relaymem_phase{cluster="c1", instance="n1", phase="sealing"}
        values: 0x19 1x19
      - series: relaymem_owner{cluster="c1", instance="n1", owner="raft"}
        values: 0x19 0x19
    alert_rule_test:
      - { alertname: RelaymemHandoffStalled, eval_time: 9m }
      - alertname: RelaymemHandoffStalled
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: critical, cluster: c1 }
            exp_annotations:
              summary: The handoff has begun, but its fence has not committed.

  - interval: 30s
    input_series:
      - series: relaymem_memory_logical_bytes{cluster="c1", instance="n1"}
        values: 80x19 80x19
      - series: relaymem_request_id_fingerprint_bytes{cluster="c1", instance="n1"}
        values: 10x19 11x19
      - series: relaymem_memory_max_bytes{cluster="c1", instance="n1"}
        values: 100x19 100x19
    alert_rule_test:
      - { alertname: RelaymemMemoryNearlyFull, eval_time: 9m }
      - alertname: RelaymemMemoryNearlyFull
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1 }
            exp_annotations:
              summary: Memories and request id fingerprints take more than 90% of max-memory.
      - { alertname: RelaymemFingerprintsGrowing, eval_time: 9m }
      - alertname: RelaymemFingerprintsGrowing
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1 }
            exp_annotations:
              summary: Request ids other than UUIDv7 take more than 10% of max-memory.

  - interval: 30s
    input_series:
      - series: relaymem_request_id_fingerprints{cluster="c1", instance="n1"}
        values: 70x19 71x19
      - series: relaymem_request_id_max_fingerprints{cluster="c1", instance="n1"}
        values: 100x19 100x19
    alert_rule_test:
      - { alertname: RelaymemFingerprintsNearlyFull, eval_time: 9m }
      - alertname: RelaymemFingerprintsNearlyFull
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1 }
            exp_annotations:
              summary: Request ids other than UUIDv7 have reached 70% of max-fingerprints.

  - interval: 30s
    input_series:
      - series: relaymem_errors_total{cluster="c1", instance="n1", code="OVERLOADED"}
        values: 0x19 0+100x19
    alert_rule_test:
      - { alertname: RelaymemOverloaded, eval_time: 9m }
      - alertname: RelaymemOverloaded
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: Requests get OVERLOADED.

  - interval: 30s
    input_series:
      - series: relaymem_request_duration_seconds_bucket{cluster="c1", instance="n1", le="0.016"}
        values: 0+100x19 2000+95x19
      - series: relaymem_request_duration_seconds_bucket{cluster="c1", instance="n1", le="0.032"}
        values: 0+100x19 2000+100x19
      - series: relaymem_request_duration_seconds_bucket{cluster="c1", instance="n1", le="+Inf"}
        values: 0+100x19 2000+100x19
    alert_rule_test:
      - { alertname: RelaymemSlowRequests, eval_time: 9m }
      - alertname: RelaymemSlowRequests
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1 }
            exp_annotations:
              summary: More than 1% of the requests take over 16 ms.

  - interval: 30s
    input_series:
      - series: relaymem_impairment{cluster="c1", instance="n1", impairment="unreachable_from_clients"}
        values: 0x19 1x19
      - series: relaymem_resignations_total{cluster="c1", instance="n1"}
        values: 0x19 1x19
    alert_rule_test:
      - { alertname: RelaymemNodeImpaired, eval_time: 9m }
      - alertname: RelaymemNodeImpaired
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1, impairment: unreachable_from_clients }
            exp_annotations:
              summary: "The node is a bad leader: unreachable_from_clients."
      - { alertname: RelaymemLeaderResigned, eval_time: 9m }
      - alertname: RelaymemLeaderResigned
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: The node resigned because it lacked CPU time, lost packets or was unreachable from clients.

  - interval: 30s
    input_series:
      - series: relaymem_wal_sync_seconds_total{cluster="c1", instance="n1"}
        values: 0+1x19 20+20x19
      - series: relaymem_wal_syncs_total{cluster="c1", instance="n1"}
        values: 0+1000x19 20000+1000x19
    alert_rule_test:
      - { alertname: RelaymemSlowDisk, eval_time: 9m }
      - alertname: RelaymemSlowDisk
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: An fsync takes more than 10 ms on average.

  - interval: 30s
    input_series:
      - series: relaymem_clock_offset_seconds{cluster="c1", instance="n1"}
        values: 86400.5x19 86390x19
      - series: relaymem_cluster_clock_offset_seconds{cluster="c1", instance="n1"}
        values: 86400x39
    alert_rule_test:
      - { alertname: RelaymemClockOffset, eval_time: 9m }
      - alertname: RelaymemClockOffset
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: A node's wall clock is more than 1 s from its cluster's median.

  - interval: 30s
    input_series:
      # While n1 loads its data after a restart, it reports no offset.
      - series: relaymem_cluster_clock_offset_seconds{cluster="c1", instance="n1"}
        values: 5x8 0 5x9 -86400x199
      - series: relaymem_cluster_clock_offset_seconds{cluster="c1", instance="n2"}
        values: 5x19 -86400x199
    alert_rule_test:
      - { alertname: RelaymemClocksStepped, eval_time: 9m }
      - alertname: RelaymemClocksStepped
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1 }
            exp_annotations:
              summary: The median wall clock was stepped by more than 1 s in the last hour.
      - { alertname: RelaymemClocksStepped, eval_time: 75m }

  - interval: 30s
    input_series:
      - series: relaymem_tokens_file_invalid{cluster="c1", instance="n1"}
        values: 0x19 1x19
      - series: relaymem_tokens_file_outdated{cluster="c1", instance="n1"}
        values: 0x39
    alert_rule_test:
      - { alertname: RelaymemTokensFileNotCurrent, eval_time: 9m }
      - alertname: RelaymemTokensFileNotCurrent
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: The node cannot load its tokens file, or that file lists a revoked token.

  - interval: 30s
    input_series:
      - series: relaymem_certificate_expiry_timestamp_seconds{cluster="c1", instance="n1"}
        values: 1210200x39
    alert_rule_test:
      - { alertname: RelaymemCertificateExpiring, eval_time: 9m }
      - alertname: RelaymemCertificateExpiring
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: The node's certificate or its issuer expires within 14 days.

  - interval: 30s
    input_series:
      - series: relaymem_credential_files_invalid{cluster="c1", instance="n1"}
        values: 0x19 1x19
    alert_rule_test:
      - { alertname: RelaymemCredentialFilesInvalid, eval_time: 9m }
      - alertname: RelaymemCredentialFilesInvalid
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, cluster: c1, instance: n1 }
            exp_annotations:
              summary: The node cannot load its changed TLS files or secret, and would not start again.
