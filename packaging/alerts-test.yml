# For `promtool test rules`: every alert fires for the failing validator, and none for the healthy one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="dalton", instance="healthy"}', values: 1+0x90 }
      - { series: 'dalton_last_block_age_seconds{job="dalton", instance="healthy"}', values: 0.4+0x90 }
      - { series: 'dalton_connected_stake{job="dalton", instance="healthy"}', values: 7+0x90 }
      - { series: 'dalton_quorum_stake{job="dalton", instance="healthy"}', values: 5+0x90 }
      - { series: 'dalton_validator_set_stake{job="dalton", instance="healthy"}', values: 7+0x90 }
      - { series: 'dalton_rejoining{job="dalton", instance="healthy"}', values: 0+0x90 }
      - { series: 'dalton_admission_limited{job="dalton", instance="healthy"}', values: 0+0x90 }
      - { series: 'dalton_clock_correction_seconds{job="dalton", instance="healthy"}', values: 0.003+0x90 }
      - { series: 'dalton_clock_error_bound_seconds{job="dalton", instance="healthy"}', values: 0.005+0x90 }
      - { series: 'dalton_clock_suspected{job="dalton", instance="healthy"}', values: 0+0x90 }
      - { series: 'dalton_penalized{job="dalton", instance="healthy"}', values: 0+0x90 }
      - { series: 'dalton_disk_free_bytes{job="dalton", instance="healthy"}', values: 5000+0x90 }
      - { series: 'dalton_disk_min_free_bytes{job="dalton", instance="healthy"}', values: 1000+0x90 }
      - { series: 'dalton_commit_lag_seconds_bucket{job="dalton", instance="healthy", le="0.5"}', values: 0+400x90 }
      - { series: 'dalton_commit_lag_seconds_bucket{job="dalton", instance="healthy", le="2.0"}', values: 0+400x90 }
      - { series: 'dalton_commit_lag_seconds_bucket{job="dalton", instance="healthy", le="+Inf"}', values: 0+400x90 }
      - { series: 'up{job="dalton", instance="failing"}', values: 0+0x90 }
      - { series: 'dalton_last_block_age_seconds{job="dalton", instance="failing"}', values: 0+60x90 }
      - { series: 'dalton_connected_stake{job="dalton", instance="failing"}', values: 4+0x90 }
      - { series: 'dalton_quorum_stake{job="dalton", instance="failing"}', values: 5+0x90 }
      - { series: 'dalton_validator_set_stake{job="dalton", instance="failing"}', values: 7+0x90 }
      - { series: 'dalton_rejoining{job="dalton", instance="failing"}', values: 1+0x90 }
      - { series: 'dalton_admission_limited{job="dalton", instance="failing"}', values: 1+0x90 }
      - { series: 'dalton_clock_correction_seconds{job="dalton", instance="failing"}', values: -0.025+0x90 }
      - { series: 'dalton_clock_error_bound_seconds{job="dalton", instance="failing"}', values: 16+0x90 }
      - { series: 'dalton_clock_suspected{job="dalton", instance="failing"}', values: 0+0x90 }
      - { series: 'dalton_penalized{job="dalton", instance="failing"}', values: 1+0x90 }
      - { series: 'dalton_disk_free_bytes{job="dalton", instance="failing"}', values: 900-5x90 }
      - { series: 'dalton_disk_min_free_bytes{job="dalton", instance="failing"}', values: 1000+0x90 }
      - { series: 'dalton_commit_lag_seconds_bucket{job="dalton", instance="failing", le="0.5"}', values: 0+0x90 }
      - { series: 'dalton_commit_lag_seconds_bucket{job="dalton", instance="failing", le="2.0"}', values: 0+400x90 }
      - { series: 'dalton_commit_lag_seconds_bucket{job="dalton", instance="failing", le="+Inf"}', values: 0+400x90 }
      - { series: 'dalton_sealing_key_ready{job="dalton", instance="healthy"}', values: 1+0x90 }
      - { series: 'dalton_sealing_keys_without_shares{job="dalton", instance="healthy"}', values: 0+0x90 }
      - { series: 'dalton_sealing_key_ready{job="dalton", instance="failing"}', values: 0+0x90 }
      - { series: 'dalton_sealing_keys_without_shares{job="dalton", instance="failing"}', values: 1+0x90 }
      - { series: 'dalton_archive_lag_blocks{job="dalton", instance="healthy"}', values: 400+0x90 }
      - { series: 'dalton_archive_lag_blocks{job="dalton", instance="failing"}', values: 0+400x90 }
      - { series: 'dalton_disk_stalled{job="dalton", instance="healthy"}', values: 0+0x90 }
      - { series: 'dalton_disk_stalled{job="dalton", instance="failing"}', values: 1+0x90 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{instance="failing"}', value: 16 }]
