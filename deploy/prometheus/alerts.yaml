# Alert rules for a scrape job named "tieline". See docs/monitoring.md.
groups:
  - name: tieline
    rules:
      - alert: TielineNodeDown
        expr: up{job="tieline"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. A second failure in its site may stop partitions."
      - alert: TielineViewsStale
        expr: sum by (site, owner_site) (tieline_pinned_stale_views) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Views owned in {{ $labels.owner_site }} are stale in {{ $labels.site }}. Run 'tieline explain' on one."
      - alert: TielineIngestStopped
        # Only owners report sources, so a site whose replicas have no leader reports none.
        expr: >-
          sum by (site) (rate(tieline_owner_events_total{result="saved"}[1m])) == 0
          and (
            sum by (site) (tieline_sources) > 0
            or (sum by (site) (tieline_replicas) > 0 and sum by (site) (tieline_replicas{state="leading"}) == 0)
          )
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has saved no event for a minute. Check 'tieline cluster status', and its gateways and brokers."
      - alert: TielineFeedLost
        expr: sum by (site) (tieline_unreachable_sources) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sources in {{ $labels.site }} are behind lost feeds. 'tieline feeds list' names them."
      - alert: TielineFeedLagging
        expr: max by (site) (quantile_over_time(0.5, tieline_feed_max_lag_seconds[1m])) > 0.7
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "A gateway or broker source of {{ $labels.site }} is {{ $value | humanizeDuration }} behind."
      - alert: TielineViewsDegraded
        expr: sum by (site) (tieline_owned_views{status="degraded"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} pinned views of {{ $labels.site }} are degraded. Run 'tieline explain' on one."
      - alert: TielineRuleBlocked
        expr: sum by (site) (tieline_rules{phase="blocked"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Rules in {{ $labels.site }} cannot act. 'tieline rules list' says why."
      - alert: TielineRulesInhibited
        expr: max by (site) (tieline_rule_inhibits) > 0
        for: 8h
        labels: {severity: warning}
        annotations:
          summary: "Rules in {{ $labels.site }} have been inhibited for a whole shift. See 'tieline rules list'."
      - alert: TielineRuleAwaitsRestore
        expr: sum by (site) (tieline_rules_awaiting_restore) > 0
        labels: {severity: critical}
        annotations:
          summary: "Load in {{ $labels.site }} stays shed. See 'tieline rules list', and 'tieline rules restore'."
      - alert: TielineCommandExpired
        expr: time() - max by (site) (tieline_command_last_expiry_timestamp_seconds) < 600
        labels: {severity: critical}
        annotations:
          summary: "A webhook did not acknowledge a command from {{ $labels.site }}. See 'tieline rules decisions'."
      - alert: TielineReplicaWaiting
        expr: tieline_replicas{state="waiting"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Replicas on {{ $labels.node }} do not serve. 'tieline cluster status' says why."
      - alert: TielineFrequentElections
        # Terms jump when all voters restart, so the rise must also have many steps.
        expr: delta(tieline_replica_terms[10m]) > 10 * sum without (state) (tieline_replicas) and changes(tieline_replica_terms[10m]) > 7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Groups on {{ $labels.node }} keep changing owners. Check the site's network, disks and pauses."
      - alert: TielineOverloaded
        expr: rate(tieline_owner_events_total{result="overloaded"}[2m]) > 0 or rate(tieline_http_events_total{result="overloaded"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} tells writers to retry because its queues are full."
      - alert: TielineEventsRejected
        expr: >-
          sum by (site, result) (
            rate(tieline_http_events_total{result=~"unknown_.*|invalid_field"}[5m]) > 0
            or rate(tieline_owner_events_total{result=~"invalid_field|implausible_value|expired|timestamp_in_future|sequence_conflict"}[5m]) > 0
            or rate(tieline_source_rejected_events_total[5m]) > 0
          )
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Events in {{ $labels.site }} are rejected as {{ $labels.result }}, and are not saved."
      - alert: TielineSourceMissesMessages
        expr: sum by (site, kind) (increase(tieline_source_warnings_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A Kafka or MQTT source that reports to {{ $labels.site }} may miss messages: {{ $labels.kind }}. Its log has the cause."
      - alert: TielineEventLoopDelayed
        expr: >-
          1 - rate(tieline_loop_delay_seconds_bucket{le="0.1"}[5m]) / ignoring (le) rate(tieline_loop_delay_seconds_count[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the timers on {{ $labels.node }} run more than 100 ms late. It lacks CPU or memory."
      - alert: TielineDetour
        expr: max by (site) (tieline_detours) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} reaches another site only through a third. GET /v1/sites shows the cut."
      - alert: TielineSiteUnconfirmed
        expr: max by (owner_site) (tieline_site_unconfirmed) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.owner_site }} has restarted and serves nothing until its standby answers. If it was not taken over, moved or
            force-recovered, run 'tieline cluster confirm-site {{ $labels.owner_site }}'.
      - alert: TielineStandbyBehind
        # Only the holders of a copy report its lag, so the series ends when they are all down.
        expr: >-
          min by (owner_site) (tieline_standby_lag_seconds) > 60
          or (
            min by (owner_site) (last_over_time(tieline_standby_lag_seconds[7d]))
            unless min by (owner_site) (tieline_standby_lag_seconds or last_over_time(tieline_standby_lag_seconds[1m]))
            and on () up{job="tieline"} == 0
          )
        labels: {severity: warning}
        annotations:
          summary: "The standby of {{ $labels.owner_site }} is over a minute behind. A takeover would lose that much."
      - alert: TielineDataLost
        expr: max by (site) (tieline_reported_losses) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has lost acknowledged writes. 'tieline cluster status' says how to restore them."
      - alert: TielineHistoryDeposed
        expr: sum by (site) (tieline_deposed_histories) > 0
        labels: {severity: warning}
        annotations:
          summary: "Nodes of {{ $labels.site }} keep readings that the cluster may lack. Run 'tieline cluster salvage'."
      - alert: TielineDiskStalled
        expr: tieline_log_sync_delay_seconds > 1
        labels: {severity: critical}
        annotations:
          summary: "An fsync on {{ $labels.node }} has waited for more than 1 s."
      - alert: TielineSegmentCorrupt
        expr: increase(tieline_history_corrupt_segments_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} found a corrupt file of stored readings, and fetches it again. Check its disk."
      - alert: TielineSegmentLost
        expr: tieline_history_lost_segments > 0
        labels: {severity: warning}
        annotations:
          summary: "No node of {{ $labels.site }} has some stored readings. See 'tieline cluster status'."
      - alert: TielineDiskNearlyFull
        expr: disk_free_bytes{job="tieline"} / disk_total_bytes{job="tieline"} < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is over 90% full. The node stops when it is full."
      - alert: TielineCertificateExpiring
        expr: tieline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }}, or one of its issuers, expires within 30 days."
      - alert: TielineTokenFileInvalid
        expr: tieline_token_file_valid == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot load its token file, and may accept a revoked token. Its log has the cause."
