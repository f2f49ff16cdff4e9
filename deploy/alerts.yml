# Prometheus alert rules. Scrape /metrics on every replica's HTTP address, with one job for each cluster, whose name
# starts with "tideline". docs/runbook.md says more about what to do.
groups:
  - name: tideline
    rules:
      - alert: TidelineNoLeader
        expr: |
          max by (job) (up{job=~"tideline.*"})
            unless on (job) (tideline_role{role="leader"} == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no leader and saves nothing. Bring a majority of the replicas back in touch."

      - alert: TidelineWaitingAfterReboots
        expr: max by (job, cause) (tideline_waiting{cause=~"voter_away|lost_disk_held_more"}) == 1
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.job }} saves nothing, since too few replicas can prove that their disks are current. 'tideline status' says
            whom they wait for. Bring that replica back, start an empty one in its place, or see 'tideline resume --help'.

      - alert: TidelineVoterAbsent
        # It goes by the leader, so it also sees a voter that is cut off, or that nobody scrapes.
        expr: max by (job) (tideline_absent_voters and on (job, instance) tideline_role{role="leader"} == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} lacks {{ $value }} of its voters, and would wait for them after a power cut. Start, replace or remove them."

      - alert: TidelineOneFailureFromStopping
        expr: |
          sum by (job) (tideline_standing{standing="proven"} * on (job, instance) tideline_has_leader
            unless on (job, instance) tideline_role{role=~"relay|learner"} == 1)
            == floor(max by (job) (tideline_voters) / 2) + 1
            < max by (job) (tideline_voters)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} replicas of {{ $labels.job }} count. Restart nothing until another is back."

      - alert: TidelineRelayLags
        expr: tideline_relay_lag_seconds > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} s behind. If it is a standby, a disaster would lose that much."

      - alert: TidelineResumedUnconfirmed
        # The count is in the log, so it outlasts the restarts that such a resume follows.
        expr: |
          max by (job) (tideline_unconfirmed_resumes)
            > max by (job) (max_over_time(tideline_unconfirmed_resumes[1d] offset 1h))
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} resumed without hearing from every replica. If a disk was rolled back, entries may be lost."

      - alert: TidelineEntriesLost
        expr: tideline_notices_total{notice="recovery.forked"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has met committed entries that the cluster has lost. See 'A forked replica' in the runbook."

      - alert: TidelineEntriesSetAside
        expr: tideline_notices_total{notice="recovery.set-aside"} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has set aside entries that an unconfirmed election replaced. Check whether any was acknowledged."

      - alert: TidelineReplicaDown
        expr: up{job=~"tideline.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it, or replace it with 'tideline member'."

      - alert: TidelineReplicaBehind
        expr: tideline_entries < on (job) group_left max by (job) (tideline_entries offset 1m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is more than a minute behind. Look at its network and its disk."

      - alert: TidelineRebuildStalled
        expr: tideline_missing_bytes > 0 and tideline_missing_bytes >= tideline_missing_bytes offset 10m
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks part of the log and is not getting it. Look at its log and the archive."

      - alert: TidelineDiskFilling
        # An hour's notice is too little at night, so this also looks a day ahead, by the last six hours.
        expr: tideline_disk_low == 1 or (predict_linear(tideline_disk_free_bytes[6h], 86400) < 0 and tideline_disk_lasts_seconds < 86400)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will soon be full. 'tideline status' says when. Free some space, or lower retain_mb."

      - alert: TidelineDiskFull
        expr: tideline_disk_full == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. Free some space, or lower retain_mb."

      - alert: TidelineDisksRationed
        expr: tideline_disk_rationed == 1
        labels: {severity: critical}
        annotations:
          summary: "The disks of {{ $labels.job }} are nearly full, and a user's writes are being refused. Free some space, or lower retain_mb."

      - alert: TidelineDiskDamaged
        expr: increase(tideline_notices_total{notice="disk.damage-found"}[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damage, which it repairs by itself. Its disk may be failing."

      - alert: TidelineArchiveDamaged
        expr: increase(tideline_notices_total{notice="archive.damaged"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damage in the archive. The storage may be failing."

      - alert: TidelineArchiveLagging
        expr: max by (job) (tideline_archive_lag_seconds) > 120
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.job }} is {{ $value }} s behind, all of which a restore would lose. See 'tideline status'."

      - alert: TidelineArchiveUnmended
        expr: max by (job) (tideline_archive_damaged_segments) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "No running replica of {{ $labels.job }} can mend its archive. Discard no disk, and see 'tideline status'."

      - alert: TidelineOldDiskStillNeeded
        expr: max by (job) (tideline_removed_disks_to_keep) > 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "The cluster {{ $labels.job }} may need a removed replica's disk. Keep it until 'tideline status' says that it may go."

      - alert: TidelineDeletionRefused
        expr: increase(tideline_notices_total{notice="retention.deletion-refused"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} cannot delete what is due, so disks or the archive may fill. Its log says why, under
            retention.deletion-refused: voters with other settings, a topic that keeps more, too little room, or a failed read or wipe.

      - alert: TidelineArchiveFailing
        expr: tideline_archive_stalled == 1 or ignoring (notice) sum without (notice) (increase(tideline_notices_total{notice="archive.failed"}[10m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive. Nothing is dropped meanwhile, so disks will fill. 'tideline status' says why."

      - alert: TidelineFrequentElections
        expr: max by (job) (tideline_term) - max by (job) (tideline_term offset 10m) > 8
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has had {{ $value }} elections in 10 minutes. The replicas' logs say why."

      - alert: TidelineSlowAppends
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tideline_append_wait_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One append in a hundred waits over 100 ms in {{ $labels.job }}. Look at the disks and the leader's network."

      - alert: TidelineGroupFallingBehind
        # A busy group always lags a little. One whose least lag keeps rising is not catching up.
        expr: |
          max by (job, group) (min_over_time(tideline_group_lag_entries[5m]))
            > 1000 + max by (job, group) (min_over_time(tideline_group_lag_entries[5m] offset 5m))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The group {{ $labels.group }} of {{ $labels.job }} is {{ $value }} entries behind, and losing ground. See 'tideline groups NAME'."

      - alert: TidelineCursorFallingBehind
        expr: |
          max by (job, cursor) (min_over_time(tideline_cursor_lag_entries[5m]))
            > 1000 + max by (job, cursor) (min_over_time(tideline_cursor_lag_entries[5m] offset 5m))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cursor {{ $labels.cursor }} of {{ $labels.job }} is {{ $value }} entries behind, and losing ground. Look at its workers."

      - alert: TidelineConsumerStalled
        # It catches a consumer of a quiet topic too, which never falls many entries behind.
        expr: max by (job, group) (tideline_group_lag_seconds) > 900 or max by (job, cursor) (tideline_cursor_lag_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An entry has waited {{ $value | humanizeDuration }} for {{ $labels.group }}{{ $labels.cursor }} of {{ $labels.job }}. Start its consumers, or delete it."

      - alert: TidelineClientRefused
        # No retry mends these.
        expr: sum by (job, user, protocol, reason) (rate(tideline_errors_total{reason=~"denied|over_quota|too_large|sequence_conflict"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.protocol }} requests of user '{{ $labels.user }}' in {{ $labels.job }} keep failing as {{ $labels.reason }}."

      - alert: TidelineCertificateExpiring
        expr: tideline_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} runs out within three weeks. Renew it with 'tideline certify'."
