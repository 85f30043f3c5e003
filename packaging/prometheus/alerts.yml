# Alert rules for one Picket cluster, scraped as the job "picket". Only the monitor leader exports
# picket_cluster_*, so those rules aggregate away the instance: a change of leader must not restart
# their `for` period.
groups:
  - name: picket-cluster
    rules:
      - alert: PicketNoMonitorLeader
        expr: absent(picket_monitor_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No monitor leads, so no failover is possible. Restore a majority of the monitors.
      - alert: PicketGroupsInactive
        expr: max(picket_cluster_groups{state="blocked"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups refuse requests. `picket status` says why."
      - alert: PicketGroupsDegraded
        expr: max(picket_cluster_groups{state="degraded"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have fewer than three complete copies."
      - alert: PicketGroupsUnseparated
        expr: max(picket_cluster_groups{state="unseparated"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have two copies in one failure domain."
      - alert: PicketNodesFailed
        expr: max(picket_cluster_nodes{state="failed"}) > 0
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} nodes went down unannounced, as after a disk error, even if they are back.
            `picket events` names them, and their logs the cause.
      - alert: PicketGatewaysDown
        expr: max(picket_cluster_down_gateways) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gateways have stopped calling the monitors."
      - alert: PicketNodesDown
        expr: max(picket_cluster_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are down. `picket events` says why."
      - alert: PicketNodesSlow
        expr: >-
          max(picket_cluster_nodes{state="slow"}) > 0
          or max(picket_cluster_nodes{state="slow_not_demoted"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are slow. `picket status` says why."
      - alert: PicketMonitorsUnreachable
        expr: max(picket_cluster_unreachable_monitors) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The monitor leader does not hear {{ $value }} monitors."
      - alert: PicketRecoveryStalled
        expr: >-
          max(picket_cluster_missing_bodies) > 0
          and max(picket_cluster_recovery_bytes_per_second) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} bodies are missing, and none is being copied."
      - alert: PicketBodiesUndecodable
        expr: max(picket_cluster_undecodable_bodies) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} coded bodies cannot be read. Bring their holders back."
      - alert: PicketFragmentsEndangered
        expr: max(picket_cluster_coded_groups{state="endangered"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have no fragment holder to spare. `picket status` says why."
      - alert: PicketFragmentsMissing
        expr: >-
          max(picket_cluster_coded_groups{state="degraded"}) > 0
          or max(picket_cluster_coded_groups{state="unreported"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups lack fragments, or have not checked them."
      - alert: PicketSetsUnseparated
        expr: max(picket_cluster_unseparated_sets) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} fragment sets have too many holders in one rack or zone."
      # After an upgrade, the first split waits for a day by design.
      - alert: PicketSplitsBlocked
        expr: max(picket_cluster_splits_blocked) > 0
        for: 2d
        labels: {severity: warning}
        annotations:
          summary: Groups are due to split, and cannot. `picket status` says why.

  - name: picket-servers
    rules:
      - alert: PicketServerNotReady
        expr: up{job="picket"} == 0 or picket_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or cannot serve requests."
      - alert: PicketServerRestarting
        expr: changes(picket_process_start_time_seconds[30m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps exiting. Its log names the cause."
      - alert: PicketCertificateExpiring
        expr: picket_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: PicketDiskAlmostFull
        expr: >-
          picket_store_available_bytes
          / (picket_store_available_bytes + picket_store_segment_bytes) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its space left."
      # On a node with a body_dir, the rule above covers that device.
      - alert: PicketDataDirAlmostFull
        expr: picket_store_data_dir_available_bytes / picket_store_data_dir_capacity_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its data_dir left."
      - alert: PicketDiskErrors
        expr: >-
          increase(picket_disk_errors_total[15m]) > 0
          or increase(picket_body_disk_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A disk {{ $labels.operation }} failed on {{ $labels.instance }}."
      - alert: PicketScrubFoundDamage
        expr: increase(picket_node_scrub_mismatches_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A scrub found damage on {{ $labels.instance }}."
      - alert: PicketIndexCheckFailed
        expr: increase(picket_node_index_check_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "An index on {{ $labels.instance }} does not match its checksum."
      - alert: PicketExpiryFailing
        expr: increase(picket_expiry_failures_total[30m]) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps failing to apply lifecycle rules. Its log says why."
      - alert: PicketFeedLagging
        expr: picket_cluster_feed_max_lag_seconds > 600
        labels: {severity: warning}
        annotations:
          summary: "A webhook or replication is over 10 minutes behind. See `picket feed status`."
      - alert: PicketFeedFull
        expr: picket_cluster_feeds{state="full"} > 0
        labels: {severity: critical}
        annotations:
          summary: "A webhook refuses writes, or a replication drops changes. See `picket feed status`."
      - alert: PicketReplicationIncomplete
        expr: picket_cluster_feeds{state="incomplete"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A second site may lack objects until a sync has finished. See `picket feed status`."
      - alert: PicketWebhookMissedEvents
        expr: picket_cluster_feeds{state="gap"} > 0
        labels: {severity: warning}
        annotations:
          summary: "A webhook may have missed events in a recovery. See `picket feed status`."
      - alert: PicketNodeOverloaded
        expr: rate(picket_node_replies_total{status="overloaded"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because it is overloaded."
      - alert: PicketConnectionsRejected
        expr: rate(picket_net_rejected_connections_total[5m]) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps rejecting connections. Its log names the peers."
      - alert: PicketGatewayErrors
        expr: rate(picket_gateway_server_errors_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers S3 requests with server errors."
      - alert: PicketGatewayKeysStale
        expr: picket_gateway_access_key_age_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the monitors, and misses revoked keys."
