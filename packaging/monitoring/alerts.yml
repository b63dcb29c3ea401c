# Alert rules for Prometheus, which expect the jobs and the label of prometheus.yml.
# Each is a quantity, a comparison and a threshold, so that the last is easy to change. A constant in
# a divisor keeps a cluster that is small or idle from setting off an alert on a ratio.
# docs/recover/runbooks.md has a section for each alert, under its name.
groups:
  - name: signalbox
    rules:
      - alert: SignalboxNotServing
        expr: max by (cluster) (signalbox_server_ready unless signalbox_standby == 1) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No server of {{ $labels.cluster }} is serving."
          description: "Run 'signalbox status', and read any server's /ready."

      - alert: SignalboxNoServerAnswers
        expr: max by (cluster) (up{job="signalbox-server"} or 0 * up{job="signalbox-store"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No server of {{ $labels.cluster }} answers Prometheus."
          description: "Either all are down or have yet to start, or Prometheus is cut off from them."

      - alert: SignalboxNodeDown
        expr: up{job=~"signalbox-(server|store)"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "It is down, stuck or cut off. Restart it if its /live does not answer on its own machine."

      - alert: SignalboxServerMissing
        expr: max by (cluster) (signalbox_servers_missing and signalbox_store_silence_seconds < 2) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cluster }} is missing {{ $value }} of its servers."
          description: "'signalbox status' names them. Start them, or run 'signalbox forget' for one that is gone for good."

      - alert: SignalboxStoreNodeMissing
        expr: max by (cluster) (signalbox_store_nodes - signalbox_store_nodes_heard) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Some store node of {{ $labels.cluster }} does not hear all the others."
          description: "'signalbox status' names the node that is out. Bring it back, or run 'signalbox remove'."

      - alert: SignalboxServerNotReady
        expr: (signalbox_server_ready unless signalbox_standby == 1) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The server {{ $labels.instance }} is not ready."
          description: "Its /ready says why. A restart will not help."

      - alert: SignalboxStoreNodeNotReady
        expr: signalbox_store_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The store node {{ $labels.instance }} has not caught up."
          description: "Its /ready says why. A restart would begin its catching up again."

      - alert: SignalboxStoreNotRedundant
        expr: max by (cluster) (signalbox_store_redundant) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The store of {{ $labels.cluster }} cannot survive one more failure."
          description: "'signalbox status' names the node that is out. Bring it back, and stop no other."

      - alert: SignalboxStoreFull
        expr: max by (cluster) (signalbox_store_full) == 1
        labels: {severity: critical}
        annotations:
          summary: "The store of {{ $labels.cluster }} is full, and refuses to grow."
          description: "Delete nodes, or give the store more memory, disk or machines. If 'signalbox status' names the archive's backlog, start the archiver."

      # Both suit a daily backup. Change the 26 hours, which are 93600 s, to fit your schedule.
      - alert: SignalboxBackupOld
        expr: max by (cluster) (signalbox_backup_age_seconds) > 93600
        labels: {severity: warning}
        annotations:
          summary: "The newest backup of {{ $labels.cluster }} is {{ $value | humanizeDuration }} old."
          description: "Read the output of the job that runs 'signalbox backup'."

      - alert: SignalboxNeverBackedUp
        expr: >-
          (max by (cluster) (signalbox_backup_age_seconds + signalbox_archive_lag_seconds + signalbox_standby) == bool 0)
          * max by (cluster) (uptime) / 1000 > 93600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cluster }} has neither a backup nor an archive."
          description: "Schedule 'signalbox backup', or start 'signalbox archive'."

      - alert: SignalboxArchiveBehind
        expr: max by (cluster) (signalbox_archive_lag_seconds) > 10
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.cluster }} is {{ $value | humanizeDuration }} behind."
          description: "Start 'signalbox archive' again before its backlog is full and writes are refused, or end archiving with 'signalbox archive --off'."

      - alert: SignalboxArchiveBacklogFilling
        expr: max by (cluster) (signalbox_archive_backlog_used_ratio) > 0.25
        labels: {severity: critical}
        annotations:
          summary: "The archive's backlog in {{ $labels.cluster }} is {{ $value | humanizePercentage }} full, and writes are refused at 100%."
          description: "Its archiver is down or too slow. Start 'signalbox archive' again, or give the backlog up with 'signalbox archive --off'."

      - alert: SignalboxStandbyBehind
        expr: max by (cluster) (signalbox_standby_lag_seconds) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cluster }}, or its standby, is {{ $value | humanizeDuration }} behind the primary."
          description: "The loss of the primary would lose that much. Start 'signalbox standby' again, or give it up with 'signalbox standby --off'."

      - alert: SignalboxStoreHeapHigh
        expr: signalbox_store_data_bytes / signalbox_store_data_limit_bytes > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The data of {{ $labels.instance }} nears the size at which the store refuses to grow."
          description: "Delete nodes, give it more memory, or add store nodes."

      - alert: SignalboxStoreDiskFull
        expr: signalbox_store_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full."
          description: "The node stops when it is full. Free some space, or enlarge it."

      - alert: SignalboxStoreDiskSlow
        expr: min_over_time(signalbox_store_sections_fsync_seconds[5m]) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An fsync takes {{ $value | humanizeDuration }} on {{ $labels.instance }}."
          description: "Writes wait only for a majority, so they will feel it once a second disk is slow or a node is out."

      - alert: SignalboxStoreElections
        expr: max by (cluster) (changes(signalbox_store_order_term[15m])) > 6
        labels: {severity: warning}
        annotations:
          summary: "The leader of the store of {{ $labels.cluster }} keeps changing."
          description: "A node pauses, or its disk or network does. The nodes' logs say why each leader gave up."

      - alert: SignalboxSlowWrites
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(signalbox_write_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of writes in {{ $labels.cluster }} is {{ $value | humanizeDuration }}."
          description: "The dashboard tells whether the store or a server is slow, and shows the hottest paths."

      - alert: SignalboxSlowReads
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(signalbox_read_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of reads in {{ $labels.cluster }} is {{ $value | humanizeDuration }}."
          description: "The dashboard tells whether the store or a server is slow, and shows the hottest paths."

      - alert: SignalboxManyConflicts
        expr: sum by (cluster) (rate(signalbox_commit_conflicts_total[5m])) / (sum by (cluster) (rate(signalbox_commit_attempts_total[5m])) + 10) > 0.3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the commits in {{ $labels.cluster }} conflict."
          description: "Writers fight over some nodes. See the hottest paths."

      - alert: SignalboxManySessionsExpired
        expr: sum by (cluster) (increase(signalbox_sessions_expired_total[5m])) / (sum by (cluster) (num_alive_connections{job="signalbox-server"}) + 100) > 0.05
        labels: {severity: warning}
        annotations:
          summary: "Many sessions of {{ $labels.cluster }} have expired."
          description: "Clients have died or been cut off, and have lost their locks. log.level=debug names the sessions."

      - alert: SignalboxConnectionsOverrun
        expr: increase(signalbox_connections_overrun_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} closes connections to save its memory."
          description: "Clients send more than is served, or do not read their replies. Add servers, or give them more heap."

      - alert: SignalboxWatchMemoryLow
        expr: signalbox_watches_memory_used > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of memory for watches."
          description: "It will refuse new ones. Add servers, or give them more heap."

      - alert: SignalboxFileDescriptorsLow
        expr: open_file_descriptor_count{job="signalbox-server"} / max_file_descriptor_count > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of file descriptors."
          description: "Each client takes one. Raise LimitNOFILE, or add servers."

      - alert: SignalboxNoRoomToLoseAServer
        expr: max by (cluster) (signalbox_sessions_without_room) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "If {{ $labels.cluster }} lost a server, {{ $value }} sessions could find no other."
          description: "They would expire, and lose their locks. Raise LimitNOFILE, or add servers."

      - alert: SignalboxAuditEventsLost
        expr: increase(signalbox_audit_lost_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has left events out of its audit log."
          description: "The disk of audit.dir is full or too slow."

      - alert: SignalboxCertificateExpiresSoon
        expr: (signalbox_certificate_expiry_timestamp_seconds - time()) / 86400 < 21
        labels: {severity: warning}
        annotations:
          summary: 'The {{ $labels.use }} {{ $labels.file }} of {{ $labels.instance }} expires in {{ $value | printf "%.0f" }} days.'
          description: "Replace the files. The node takes them up without a restart."

      - alert: SignalboxCertificateExpiresNow
        expr: (signalbox_certificate_expiry_timestamp_seconds - time()) / 86400 < 3
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.use }} {{ $labels.file }} of {{ $labels.instance }} expires within three days."
          description: "After that no new connection can be made. Replace the files."

      - alert: SignalboxCertificateReloadFailing
        expr: signalbox_certificate_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the files in its {{ $labels.use }}.tls-dir."
          description: "It still uses the earlier ones, but may not start again. Its log says what is wrong."

      - alert: SignalboxMixedVersions
        expr: count by (cluster) (count by (cluster, version) (signalbox_build_info)) > 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The nodes of {{ $labels.cluster }} run different versions."
          description: "Finish the upgrade, or roll it back: see docs/operate/upgrade.md."
