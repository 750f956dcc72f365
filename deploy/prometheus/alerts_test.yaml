# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a cut gives one alert per pair of sites, and a short failover gives none
    interval: 15s
    input_series:
      - {series: 'tieline_pinned_stale_views{site="a", node="a-1", owner_site="b"}', values: 0 200 200 200}
      - {series: 'tieline_pinned_stale_views{site="a", node="a-2", owner_site="b"}', values: 0 200 200 200}
      - {series: 'tieline_pinned_stale_views{site="a", node="a-1", owner_site="a"}', values: 0 0 0 50}
    alert_rule_test:
      - eval_time: 45s
        alertname: TielineViewsStale
        exp_alerts:
          - exp_labels: {severity: critical, site: a, owner_site: b}
            exp_annotations:
              summary: "Views owned in b are stale in a. Run 'tieline explain' on one."
  - name: rules that join two metrics match their labels
    interval: 1m
    input_series:
      - {series: 'tieline_loop_delay_seconds_bucket{node="a-1", le="0.1"}', values: 0+200x20}
      - {series: 'tieline_loop_delay_seconds_count{node="a-1"}', values: 0+240x20}
      - {series: 'tieline_replica_terms{node="a-1"}', values: 0+9x20}
      - {series: 'tieline_replicas{node="a-1", state="following"}', values: 4+0x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: TielineEventLoopDelayed
        exp_alerts:
          - exp_labels: {severity: warning, node: a-1}
            exp_annotations:
              summary: "Over 1% of the timers on a-1 run more than 100 ms late. It lacks CPU or memory."
      - eval_time: 20m
        alertname: TielineFrequentElections
        exp_alerts:
          - exp_labels: {severity: warning, node: a-1}
            exp_annotations:
              summary: "Groups on a-1 keep changing owners. Check the site's network, disks and pauses."
  - name: the jump of the terms after one restart of a site is not frequent elections
    interval: 1m
    input_series:
      - {series: 'tieline_replica_terms{node="a-1"}', values: 7+0x10 112500001065 225000002130+0x9}
      - {series: 'tieline_replicas{node="a-1", state="following"}', values: 2+0x20}
    alert_rule_test:
      - eval_time: 18m
        alertname: TielineFrequentElections
        exp_alerts: []
  - name: an idle HTTP series does not hide an owner's rejections with the same labels
    interval: 1m
    input_series:
      - {series: 'tieline_http_events_total{site="a", result="invalid_field"}', values: 0+0x20}
      - {series: 'tieline_owner_events_total{site="a", result="invalid_field"}', values: 0+9x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: TielineEventsRejected
        exp_alerts:
          - exp_labels: {severity: warning, site: a, result: invalid_field}
            exp_annotations:
              summary: "Events in a are rejected as invalid_field, and are not saved."
  - name: a source's rejections and warnings alert
    interval: 1m
    input_series:
      - {series: 'tieline_source_rejected_events_total{site="a", result="unknown_source"}', values: 0+9x20}
      - {series: 'tieline_source_warnings_total{site="a", kind="queue_limit"}', values: 0x17 1x3}
      - {series: 'tieline_source_warnings_total{site="a", kind="lost_session"}', values: 1x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: TielineEventsRejected
        exp_alerts:
          - exp_labels: {severity: warning, site: a, result: unknown_source}
            exp_annotations:
              summary: "Events in a are rejected as unknown_source, and are not saved."
      - eval_time: 20m
        alertname: TielineSourceMissesMessages
        exp_alerts:
          - exp_labels: {severity: warning, site: a, kind: queue_limit}
            exp_annotations:
              summary: "A Kafka or MQTT source that reports to a may miss messages: queue_limit. Its log has the cause."
  - name: a site waits for its confirmation, and another is confirmed after its restart
    interval: 15s
    input_series:
      - {series: 'tieline_site_unconfirmed{node="a-1", owner_site="a"}', values: 1+0x4}
      - {series: 'tieline_site_unconfirmed{node="b-1", owner_site="b"}', values: 1 stale}
    alert_rule_test:
      - eval_time: 60s
        alertname: TielineSiteUnconfirmed
        exp_alerts:
          - exp_labels: {severity: critical, owner_site: a}
            exp_annotations:
              summary: >-
                a has restarted and serves nothing until its standby answers. If it was not taken over, moved or
                force-recovered, run 'tieline cluster confirm-site a'.
  - name: the newest copy of a site decides its lag
    interval: 1m
    input_series:
      - {series: 'tieline_standby_lag_seconds{node="b-2", owner_site="a"}', values: 5+60x5}
      - {series: 'tieline_standby_lag_seconds{node="c-2", owner_site="b"}', values: 5+60x5}
      - {series: 'tieline_standby_lag_seconds{node="c-3", owner_site="b"}', values: 5+0x5}
    alert_rule_test:
      - eval_time: 5m
        alertname: TielineStandbyBehind
        exp_alerts:
          - exp_labels: {severity: warning, owner_site: a}
            exp_annotations:
              summary: "The standby of a is over a minute behind. A takeover would lose that much."
  - name: ingest has stopped in a site without an owner, but not in one without sources or replicas
    interval: 15s
    input_series:
      - {series: 'tieline_owner_events_total{site="a", result="saved"}', values: 9+0x8}
      - {series: 'tieline_owner_events_total{site="empty", result="saved"}', values: 0+0x8}
      - {series: 'tieline_owner_events_total{site="moved", result="saved"}', values: 9+0x8}
      - {series: 'tieline_sources{site="a"}', values: 0+0x8}
      - {series: 'tieline_replicas{site="a", state="leading"}', values: 0+0x8}
      - {series: 'tieline_replicas{site="a", state="following"}', values: 4+0x8}
      - {series: 'tieline_replicas{site="empty", state="leading"}', values: 4+0x8}
      - {series: 'tieline_replicas{site="moved", state="leading"}', values: 0+0x8}
    alert_rule_test:
      - eval_time: 90s
        alertname: TielineIngestStopped
        exp_alerts:
          - exp_labels: {severity: critical, site: a}
            exp_annotations:
              summary: "a has saved no event for a minute. Check 'tieline cluster status', and its gateways and brokers."
  - name: a site is behind once all holders of its copy have been down for a minute
    interval: 15s
    input_series:
      - {series: 'tieline_standby_lag_seconds{node="b-1", owner_site="a"}', values: 5 5 stale}
      - {series: 'tieline_standby_lag_seconds{node="c-1", owner_site="b"}', values: 5 5 stale}
      - {series: 'tieline_standby_lag_seconds{node="c-2", owner_site="b"}', values: 5+0x40}
      - {series: 'up{job="tieline", instance="b-1"}', values: 1 1 0+0x30 1+0x8}
    alert_rule_test:
      - {eval_time: 60s, alertname: TielineStandbyBehind, exp_alerts: []}
      - eval_time: 90s
        alertname: TielineStandbyBehind
        exp_alerts:
          - exp_labels: {severity: warning, owner_site: a}
            exp_annotations:
              summary: "The standby of a is over a minute behind. A takeover would lose that much."
      - {eval_time: 10m, alertname: TielineStandbyBehind, exp_alerts: []}
  - name: an inhibit alerts after a shift
    interval: 1m
    input_series:
      - {series: 'tieline_rule_inhibits{site="a", node="a-1"}', values: 1x500}
    alert_rule_test:
      - {eval_time: 7h, alertname: TielineRulesInhibited, exp_alerts: []}
      - eval_time: 8h5m
        alertname: TielineRulesInhibited
        exp_alerts:
          - exp_labels: {severity: warning, site: a}
            exp_annotations:
              summary: "Rules in a have been inhibited for a whole shift. See 'tieline rules list'."
  - name: a shed alerts while it awaits its restore
    interval: 15s
    input_series:
      - {series: 'tieline_rules_awaiting_restore{site="a", node="a-1"}', values: 0 1 0}
    alert_rule_test:
      - eval_time: 15s
        alertname: TielineRuleAwaitsRestore
        exp_alerts:
          - exp_labels: {severity: critical, site: a}
            exp_annotations:
              summary: "Load in a stays shed. See 'tieline rules list', and 'tieline rules restore'."
      - {eval_time: 30s, alertname: TielineRuleAwaitsRestore, exp_alerts: []}
  - name: a loss and a deposed history alert until they are acknowledged and salvaged
    interval: 15s
    input_series:
      - {series: 'tieline_reported_losses{site="a", node="a-1"}', values: 0 1 1 0}
      - {series: 'tieline_deposed_histories{site="a", node="a-2"}', values: 0 2 0 0}
    alert_rule_test:
      - eval_time: 15s
        alertname: TielineDataLost
        exp_alerts:
          - exp_labels: {severity: critical, site: a}
            exp_annotations:
              summary: "a has lost acknowledged writes. 'tieline cluster status' says how to restore them."
      - eval_time: 15s
        alertname: TielineHistoryDeposed
        exp_alerts:
          - exp_labels: {severity: warning, site: a}
            exp_annotations:
              summary: "Nodes of a keep readings that the cluster may lack. Run 'tieline cluster salvage'."
      - {eval_time: 30s, alertname: TielineHistoryDeposed, exp_alerts: []}
      - {eval_time: 45s, alertname: TielineDataLost, exp_alerts: []}
