# Example alerts. docs/operations.md has the response to each alarm. The fleet's metrics come from whichever voter leads,
# hence max.
groups:
  - name: zephra
    rules:
      - alert: ZephraCriticalAlarm
        expr: max by (job, alarm, alarm_id, severity) (zephra_alarm_info{severity="critical"})
        annotations: &alarm_annotations
          summary: "Alarm {{ $labels.alarm }} is active"
          scope: >-
            {{ with printf "zephra_alarm_info{job=%q,alarm=%q,alarm_id=%q}" $labels.job $labels.alarm $labels.alarm_id
            | query }}{{ . | first | label "scope" }}{{ end }}
      # The minute counts by name, because an alarm that keeps spreading keeps getting a new alarm_id.
      - alert: ZephraWarningAlarm
        expr: >-
          max by (job, alarm, alarm_id, severity) (zephra_alarm_info{severity="warning"})
          and on (job, alarm) min_over_time(zephra_alarm_active[1m]) == 1
        annotations: *alarm_annotations
      - alert: ZephraAlarmAcknowledged
        expr: max by (job, alarm, alarm_id) (zephra_alarm_acknowledged) == 1
      - alert: ZephraNoLeader
        expr: absent(zephra_node_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No node leads, so no lease is renewed"}
      - alert: ZephraNodeNotReady
        expr: up{job="zephra"} unless on (job, instance) zephra_node_ready == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down, cut off or catching up"}
      # A node renews its certificate 243 days before the end.
      - alert: ZephraNodeCertificateExpiring
        expr: zephra_certificate_expiry_timestamp_seconds - time() < 236 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot renew its certificate, and its log has the cause"}
      - alert: ZephraLeasedReserveLow
        expr: max by (job) (sum without (region) (zephra_leased_reserve_watthours) - zephra_commitment_watthours) < 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The commitment depends on sites in fallback"}
      - alert: ZephraOrderUnmet
        expr: min by (job, region) (zephra_order_unmet) == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Delivered power differs from an active order"}
      - alert: ZephraAuditLogIncomplete
        expr: >-
          max by (job) (increase(zephra_audit_dropped_requests_total[10m]) > 0
          or increase(zephra_audit_dropped_changes_total[10m]) > 0
          or min_over_time(zephra_audit_pending_changes[5m]) > 1000)
        labels: {severity: warning}
        annotations: {summary: "Audit records are delayed or dropped"}
