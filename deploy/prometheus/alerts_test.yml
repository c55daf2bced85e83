rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: A healthy fleet degrades after two minutes
    interval: 1m
    input_series:
      - {series: 'up{job="zephra",instance="a"}', values: 1x6}
      - {series: 'zephra_node_ready{job="zephra",instance="a"}', values: 1x2 0x4}
      - {series: 'zephra_node_leader{job="zephra",instance="a"}', values: 1x2 0x4}
      - {series: 'zephra_alarm_info{job="zephra",instance="a",alarm="reserve_deficit",severity="critical"}', values: _x3 1x4}
      - {series: 'zephra_alarm_info{job="zephra",instance="b",alarm="reserve_deficit",severity="critical"}', values: _x3 1x4}
      - {series: 'zephra_alarm_active{job="zephra",instance="a",alarm="split",severity="warning"}', values: 0x2 1x4}
      - {series: 'zephra_alarm_info{job="zephra",instance="a",alarm="split",severity="warning"}', values: _x3 1x4}
      - {series: 'zephra_alarm_acknowledged{job="zephra",instance="a",alarm="split"}', values: _x3 0 1x3}
      - {series: 'zephra_commitment_watthours{job="zephra",instance="a"}', values: 600x6}
      - {series: 'zephra_leased_reserve_watthours{job="zephra",instance="a",region="north"}', values: 200x2 0x4}
      - {series: 'zephra_leased_reserve_watthours{job="zephra",instance="a",region="south"}', values: 400x6}
      - {series: 'zephra_order_unmet{job="zephra",instance="a"}', values: 0x2 1x4}
      - {series: 'zephra_certificate_expiry_timestamp_seconds{job="zephra",instance="a"}', values: 20390600x6}
      - {series: 'zephra_audit_dropped_requests_total{job="zephra",instance="a"}', values: 0x2 1x4}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="ZephraCriticalAlarm"}', value: 1}
          - {labels: '{alertname="ZephraWarningAlarm"}', value: 1}
          - {labels: '{alertname="ZephraAlarmAcknowledged"}', value: 1}
          - {labels: '{alertname="ZephraNoLeader"}', value: 1}
          - {labels: '{alertname="ZephraNodeNotReady"}', value: 1}
          - {labels: '{alertname="ZephraLeasedReserveLow"}', value: 1}
          - {labels: '{alertname="ZephraOrderUnmet"}', value: 1}
          - {labels: '{alertname="ZephraNodeCertificateExpiring"}', value: 1}
          - {labels: '{alertname="ZephraAuditLogIncomplete"}', value: 1}
