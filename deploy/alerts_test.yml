# Each story lists every alert that fires at some moment, so it also shows that the others stay quiet.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a cluster of three loses one replica, and then a second
    interval: 1m
    input_series:
      - {series: 'up{job="tideline",instance="a"}', values: 1x30}
      - {series: 'up{job="tideline",instance="b"}', values: 1x19 0x10}
      - {series: 'up{job="tideline",instance="c"}', values: 1x9 0x20}
      - {series: 'tideline_voters{job="tideline",instance="a"}', values: 3x30}
      - {series: 'tideline_role{job="tideline",instance="a",role="leader"}', values: 1x19 0x10}
      - {series: 'tideline_has_leader{job="tideline",instance="a"}', values: 1x19 0x10}
      - {series: 'tideline_has_leader{job="tideline",instance="b"}', values: 1x19 stale}
      - {series: 'tideline_has_leader{job="tideline",instance="c"}', values: 1x9 stale}
      - {series: 'tideline_standing{job="tideline",instance="a",standing="proven"}', values: 1x30}
      - {series: 'tideline_standing{job="tideline",instance="b",standing="proven"}', values: 1x19 stale}
      - {series: 'tideline_standing{job="tideline",instance="c",standing="proven"}', values: 1x9 stale}
    promql_expr_test:
      - {eval_time: 9m, expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: []}
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineOneFailureFromStopping"}', value: 1}
          - {labels: '{alertname="TidelineReplicaDown"}', value: 1}
      - eval_time: 25m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineNoLeader"}', value: 1}
          - {labels: '{alertname="TidelineReplicaDown"}', value: 2}

  - name: a learner does not make up for a lost voter
    interval: 1m
    input_series:
      - {series: 'tideline_voters{job="tideline",instance="a"}', values: 3x5}
      - {series: 'tideline_role{job="tideline",instance="a",role="leader"}', values: 1x5}
      - {series: 'tideline_role{job="tideline",instance="b",role="learner"}', values: 0x5}
      - {series: 'tideline_role{job="tideline",instance="d",role="learner"}', values: 1x5}
      - {series: 'tideline_has_leader{job="tideline",instance="a"}', values: 1x5}
      - {series: 'tideline_standing{job="tideline",instance="a",standing="proven"}', values: 1x5}
      - {series: 'tideline_has_leader{job="tideline",instance="b"}', values: 1x5}
      - {series: 'tideline_standing{job="tideline",instance="b",standing="proven"}', values: 1x5}
      - {series: 'tideline_has_leader{job="tideline",instance="d"}', values: 1x5}
      - {series: 'tideline_standing{job="tideline",instance="d",standing="proven"}', values: 1x5}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineOneFailureFromStopping"}', value: 1}

  - name: replica a is well, and after an hour everything goes wrong on replica b
    interval: 1m
    input_series:
      - {series: 'tideline_entries{job="tideline",instance="a"}', values: 0+100x90}
      - {series: 'tideline_entries{job="tideline",instance="b"}', values: 0+100x60 6000x29}
      - {series: 'tideline_missing_bytes{job="tideline",instance="a"}', values: 9000-100x90}
      - {series: 'tideline_missing_bytes{job="tideline",instance="b"}', values: 0x60 500x29}
      - {series: 'tideline_archive_damaged_segments{job="tideline",instance="b"}', values: 0x60 1x29}
      - {series: 'tideline_removed_disks_to_keep{job="tideline",instance="b"}', values: 0x60 1x29}
      - {series: 'tideline_archive_lag_seconds{job="tideline",instance="b"}', values: 20x60 80+60x29}
      - {series: 'tideline_disk_full{job="tideline",instance="b"}', values: 0x60 1x29}
      - {series: 'tideline_disk_low{job="tideline",instance="b"}', values: 0x60 1x29}
      - {series: 'tideline_disk_rationed{job="tideline",instance="b"}', values: 0x60 1x29}
      - series: 'tideline_certificate_expiry_timestamp_seconds{job="tideline",instance="b"}'
        values: 9000000x60 1000000x29
      - {series: 'tideline_term{job="tideline",instance="b"}', values: 1x60 2+1x29}
      - {series: 'tideline_notices_total{job="tideline",instance="b",notice="disk.damage-found"}', values: 0x60 1x29}
      - {series: 'tideline_notices_total{job="tideline",instance="b",notice="archive.failed"}', values: 0x60 1+1x29}
      - {series: 'tideline_notices_total{job="tideline",instance="b",notice="retention.deletion-refused"}', values: 0x60 1+1x29}
      - {series: 'tideline_notices_total{job="tideline",instance="b",notice="archive.damaged"}', values: 0x60 1+1x29}
      - {series: 'tideline_notices_total{job="tideline",instance="b",notice="recovery.forked"}', values: 0x60 1x29}
      - {series: 'tideline_notices_total{job="tideline",instance="b",notice="recovery.set-aside"}', values: 0x60 1x29}
      - {series: 'tideline_unconfirmed_resumes{job="tideline",instance="b"}', values: 2x60 _x3 0 3x25}
      - {series: 'tideline_append_wait_seconds_bucket{job="tideline",le="0.064"}', values: 0+100x60 6050+50x29}
      - {series: 'tideline_append_wait_seconds_bucket{job="tideline",le="0.256"}', values: 0+100x90}
      - {series: 'tideline_append_wait_seconds_bucket{job="tideline",le="+Inf"}', values: 0+100x90}
    promql_expr_test:
      - {eval_time: 59m, expr: *firing, exp_samples: []}
      - eval_time: 85m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineReplicaBehind"}', value: 1}
          - {labels: '{alertname="TidelineRebuildStalled"}', value: 1}
          - {labels: '{alertname="TidelineDiskFilling"}', value: 1}
          - {labels: '{alertname="TidelineDiskFull"}', value: 1}
          - {labels: '{alertname="TidelineDisksRationed"}', value: 1}
          - {labels: '{alertname="TidelineDiskDamaged"}', value: 1}
          - {labels: '{alertname="TidelineArchiveFailing"}', value: 1}
          - {labels: '{alertname="TidelineDeletionRefused"}', value: 1}
          - {labels: '{alertname="TidelineArchiveUnmended"}', value: 1}
          - {labels: '{alertname="TidelineOldDiskStillNeeded"}', value: 1}
          - {labels: '{alertname="TidelineArchiveLagging"}', value: 1}
          - {labels: '{alertname="TidelineArchiveDamaged"}', value: 1}
          - {labels: '{alertname="TidelineFrequentElections"}', value: 1}
          - {labels: '{alertname="TidelineResumedUnconfirmed"}', value: 1}
          - {labels: '{alertname="TidelineEntriesLost"}', value: 1}
          - {labels: '{alertname="TidelineEntriesSetAside"}', value: 1}
          - {labels: '{alertname="TidelineSlowAppends"}', value: 1}
          - {labels: '{alertname="TidelineCertificateExpiring"}', value: 1}

  - name: a disk that will be full by the morning
    interval: 1m
    input_series:
      - {series: 'tideline_disk_low{job="tideline",instance="b"}', values: 0x60}
      - {series: 'tideline_disk_free_bytes{job="tideline",instance="b"}', values: 600000-1000x60}
      - {series: 'tideline_disk_lasts_seconds{job="tideline",instance="b"}', values: 36000-60x60}
    promql_expr_test:
      - eval_time: 30m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineDiskFilling"}', value: 1}

  - name: a voter that nobody scrapes goes missing, and later the power fails
    interval: 1m
    input_series:
      - {series: 'up{job="tideline",instance="a"}', values: 1x30}
      - {series: 'tideline_role{job="tideline",instance="a",role="leader"}', values: 1x19 0x10}
      - {series: 'tideline_absent_voters{job="tideline",instance="a"}', values: 0x4 1x25}
      - {series: 'tideline_waiting{job="tideline",instance="a",cause="voter_away"}', values: 0x19 1x10}
    promql_expr_test:
      - {eval_time: 8m, expr: *firing, exp_samples: []}
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineVoterAbsent"}', value: 1}
      - eval_time: 25m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineNoLeader"}', value: 1}
          - {labels: '{alertname="TidelineWaitingAfterReboots"}', value: 1}

  - name: one group and one cursor stop, and others lag steadily
    interval: 1m
    input_series:
      - {series: 'tideline_group_lag_entries{job="tideline",instance="a",group="stopped"}', values: 0x10 0+600x30}
      - {series: 'tideline_group_lag_entries{job="tideline",instance="a",group="busy"}', values: 90000x40}
      - {series: 'tideline_cursor_lag_entries{job="tideline",instance="a",cursor="stopped"}', values: 0x10 0+600x30}
    promql_expr_test:
      - {eval_time: 15m, expr: *firing, exp_samples: []}
      - eval_time: 35m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineGroupFallingBehind"}', value: 1}
          - {labels: '{alertname="TidelineCursorFallingBehind"}', value: 1}

  - name: a quiet topic's consumer stops, and a user loses a right, while another only loses races
    interval: 1m
    input_series:
      - {series: 'tideline_group_lag_seconds{job="tideline",instance="a",group="stopped"}', values: 0x10 0+60x30}
      - {series: 'tideline_errors_total{job="tideline",instance="a",user="ann",protocol="kafka",reason="denied"}', values: 0x10 0+60x30}
      - {series: 'tideline_errors_total{job="tideline",instance="a",user="bob",protocol="http",reason="condition_failed"}', values: 0+600x40}
    promql_expr_test:
      - {eval_time: 15m, expr: *firing, exp_samples: []}
      - eval_time: 35m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineConsumerStalled"}', value: 1}
          - {labels: '{alertname="TidelineClientRefused"}', value: 1}
