# Prometheus alert rules, for a scrape job named "dalton" on each operator_listen_address.
groups:
  - name: dalton
    rules:
      - alert: DaltonDown
        expr: up{job="dalton"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The operator port does not answer.
      - alert: DaltonStalled
        expr: dalton_last_block_age_seconds > 10
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No recent commit. /ready and the log name the cause.
      - alert: DaltonQuorumLost
        expr: dalton_connected_stake < dalton_quorum_stake
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The reachable validators cannot commit.
      - alert: DaltonQuorumAtRisk
        expr: dalton_validator_set_stake - dalton_connected_stake > (dalton_validator_set_stake - dalton_quorum_stake) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Over half of the stake that may fail is unreachable. Postpone restarts.
      - alert: DaltonRejoining
        expr: dalton_rejoining == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The validator still lacks its log, its sealing shares or blocks. Replace no other disk.
      - alert: DaltonCommitLagHigh
        expr: histogram_quantile(0.99, rate(dalton_commit_lag_seconds_bucket[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 time from a close to its commit is over 1 s.
      - alert: DaltonOverloaded
        expr: avg_over_time(dalton_admission_limited[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The validator refuses submissions because work is queueing.
      - alert: DaltonClockSkewed
        expr: abs(dalton_clock_correction_seconds) > 0.02 or dalton_clock_suspected == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The system clock is over 20 ms from the cluster, or peers suspect it.
      - alert: DaltonClockUndisciplined
        expr: avg_over_time(dalton_clock_error_bound_seconds[5m]) > 0.02
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The kernel does not bound the system clock's error by 20 ms.
      - alert: DaltonSkewLimitHigh
        expr: dalton_clock_skew_limit_seconds > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A validator attests no accurate clock, so smaller skews may go unpenalized.
      - alert: DaltonPenalized
        expr: dalton_penalized == 1
        labels: { severity: critical }
        annotations:
          summary: The ledger has penalized this validator and deducted from its bond.
      - alert: DaltonDiskFilling
        expr: predict_linear(dalton_disk_free_bytes[1h], 6 * 3600) < dalton_disk_min_free_bytes
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: At this rate submissions are refused within 6 hours.
      - alert: DaltonDiskFull
        expr: dalton_disk_free_bytes < dalton_disk_min_free_bytes
        labels: { severity: critical }
        annotations:
          summary: Submissions are refused. On a full disk the validator exits.
      - alert: DaltonDiskStalled
        expr: dalton_disk_stalled == 1
        labels: { severity: critical }
        annotations:
          summary: The write-ahead log does not sync, so the validator counts as down.
      - alert: DaltonSealingKeyMissing
        expr: dalton_sealing_key_ready == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Key generation has not finished, so no sealed auction can be created.
      - alert: DaltonSealingSharesMissing
        expr: dalton_sealing_keys_without_shares > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The validator cannot help to open some auctions.
      - alert: DaltonArchiveLagging
        # 24,000 blocks are an hour at the default block interval.
        expr: dalton_archive_lag_blocks > 24000
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Blocks are not pruned. Too few archives may confirm them or read them intact.
