# Example routing. Replace each URL, or use another kind of receiver such as pagerduty_configs or email_configs.
route:
  receiver: tickets
  group_by: [alertname, job, alarm]
  group_wait: 5s
  group_interval: 1m
  repeat_interval: 12h
  routes:
    - {matchers: [alertname = ZephraAlarmAcknowledged], receiver: discard}
    - {matchers: [severity = critical], receiver: pager, repeat_interval: 15m}
# An alarm that an operator has acknowledged in Zephra sends no further notifications.
inhibit_rules:
  - source_matchers: [alertname = ZephraAlarmAcknowledged]
    target_matchers: ['alertname =~ "Zephra(Critical|Warning)Alarm"']
    equal: [job, alarm, alarm_id]
receivers:
  - name: pager
    webhook_configs: [{url: "https://receiver.example/pager"}]
  - name: tickets
    webhook_configs: [{url: "https://receiver.example/tickets"}]
  - name: discard
