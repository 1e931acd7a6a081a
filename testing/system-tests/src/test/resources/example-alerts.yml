# Cases for promtool, on the rules in deploy/alerts.yml.
rule_files: [../../../../../deploy/alerts.yml]
tests:
  - name: every replica of a topic is down
    interval: 1m
    input_series:
      - {series: 'skerry_controller_topics_without_leader', values: 0 1 1 1}
      - {series: 'skerry_log_leader{topic="0"}', values: 1 1 1 1}
    alert_rule_test:
      - {alertname: SkerryTopicWithoutLeader, eval_time: 0m}
      - alertname: SkerryTopicWithoutLeader
        eval_time: 3m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: A topic has no leader}}]

  - name: a topic that a replica names raises one alert
    interval: 1m
    input_series:
      - {series: 'skerry_controller_topics_without_leader', values: 1 1 1 1}
      - {series: 'skerry_log_leader{topic="7"}', values: 0 0 0 0}
    alert_rule_test:
      - alertname: SkerryTopicWithoutLeader
        eval_time: 3m
        exp_alerts: [{exp_labels: {severity: critical, topic: "7"}, exp_annotations: {summary: Topic 7 has no leader}}]

  - name: damage is found before the first scrape
    interval: 1m
    input_series:
      - {series: 'skerry_log_damaged_total{instance="l1"}', values: 1+0x70}
      - {series: 'process_start_time_seconds{instance="l1"}', values: 0+0x70}
    alert_rule_test:
      - alertname: SkerryLogDamaged
        eval_time: 3m
        exp_alerts: [{exp_labels: {severity: warning, instance: l1}, exp_annotations: {summary: l1 has found damaged records on its disk}}]
      - {alertname: SkerryLogDamaged, eval_time: 65m}

  - name: a certificate nears its end, beside a node without TLS
    interval: 1m
    input_series:
      - {series: 'skerry_certificate_expiry_timestamp_seconds{instance="l1"}', values: 604920+0x5}
      - {series: 'skerry_certificate_expiry_timestamp_seconds{instance="l2"}', values: 0+0x5}
    alert_rule_test:
      - {alertname: SkerryCertificateExpires, eval_time: 1m}
      - alertname: SkerryCertificateExpires
        eval_time: 3m
        exp_alerts: [{exp_labels: {severity: warning, instance: l1}, exp_annotations: {summary: The certificate that l1 uses expires within a week; renew it and reload the node}}]

  - name: a new token loses lines before its first scrape, beside an old loss and a gap in the scrapes
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{instance="g1"}', values: -9000+0x60}
      - {series: 'skerry_gateway_left_out_total{instance="g1", token="new"}', values: _x30 1000+0x30}
      - {series: 'process_start_time_seconds{instance="g2"}', values: _x20 -9000+0x40}
      - {series: 'skerry_gateway_left_out_total{instance="g2", token="old"}', values: _x20 5+0x40}
    alert_rule_test:
      - alertname: SkerryDataLeftOut
        eval_time: 31m
        exp_alerts: [{exp_labels: {severity: warning, token: new}, exp_annotations: {summary: Data from the token new is not stored; skerry status says why}}]
      - {alertname: SkerryDataLeftOut, eval_time: 50m}

  - name: one gateway restarts and is at its old count by the next scrape, and a young one restarts after a loss
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{instance="g1"}', values: -9000+0x29 1790+0x30}
      - {series: 'skerry_gateway_left_out_total{instance="g1", token="again"}', values: 1+0x60}
      - {series: 'process_start_time_seconds{instance="g2"}', values: _x25 1490+0x4 1790+0x30}
      - {series: 'skerry_gateway_left_out_total{instance="g2", token="young"}', values: _x25 0 0 1 1 1 0+0x30}
    alert_rule_test:
      - {alertname: SkerryDataLeftOut, eval_time: 26m}
      - alertname: SkerryDataLeftOut
        eval_time: 32m
        exp_alerts:
          - {exp_labels: {severity: warning, token: again}, exp_annotations: {summary: Data from the token again is not stored; skerry status says why}}
          - {exp_labels: {severity: warning, token: young}, exp_annotations: {summary: Data from the token young is not stored; skerry status says why}}
      - {alertname: SkerryDataLeftOut, eval_time: 50m}

  - name: a gateway restarts after many new series, and counts a few more
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{instance="g1"}', values: -9000+0x29 1790+0x30}
      - {series: 'skerry_gateway_new_series_total{instance="g1", token="t"}', values: 0+0x25 2000000+0x3 5+0x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SkerrySeriesGrowing", alertstate="firing"})
        eval_time: 32m
        exp_samples: [{labels: '{}', value: 1}]
