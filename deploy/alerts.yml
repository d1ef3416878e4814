# Example Prometheus rules, for a job called poletop that scrapes each controller's `metrics` address.
groups:
  - name: poletop
    rules:
      - alert: ControllerDown
        expr: up{job="poletop"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. A standby should have its devices."

      - alert: ControllerRestarting
        expr: resets(poletop_uptime_seconds[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."

      - alert: KeeperAlarm
        expr: increase(poletop_keeper_alarms_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The keeper on {{ $labels.instance }} raised an alarm. Read its log, and run `poletop status`."

      - alert: LinksTooSlow
        expr: rate(poletop_late_answers_total[2m]) > 0.1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Answers reach {{ $labels.instance }} too old to use, so its devices are falling to their fail-safe."

      - alert: GatewayUnreachable
        expr: rate(poletop_link_failures_total[2m]) > 0.05
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot keep a link to its devices."

      - alert: SiteChangingHands
        expr: increase(poletop_takeovers_total[15m]) > 5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps taking sites over. Look for a flapping link in its area."

      - alert: ControlThreadLate
        expr: rate(poletop_late_seconds_total[5m]) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is short of CPU."

      - alert: SlicesNotStored
        expr: increase(poletop_disk_errors_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write its disk. Control goes on, but a reboot will need its neighbours."

      - alert: SomeoneIsTrying
        expr: >-
          increase(poletop_refused_total[10m]) + increase(poletop_revoked_total[10m])
          + increase(poletop_forged_total[10m]) > 10
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is refusing certificates or messages. Its log has the addresses."
