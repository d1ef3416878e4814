# Example Prometheus rules, for a job called poletop that scrapes the `metrics` address of each controller and gateway.
groups:
  - name: poletop
    rules:
      - alert: NodeDown
        expr: up{job="poletop"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Standbys cover for a controller. Nothing covers for a gateway."

      - alert: NodeRestarting
        expr: resets(poletop_uptime_seconds[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."

      - alert: KeeperAlarm
        expr: increase(poletop_keeper_alarms_total[15m]) > 0 or (poletop_keeper_alarms_total > 0 and poletop_uptime_seconds < 900)
        labels: { severity: critical }
        annotations:
          summary: "The keeper on {{ $labels.instance }} raised an alarm. Read its log, and run `poletop status`."

      - alert: LinksTooSlow
        expr: rate(poletop_late_answers_total[2m]) > 0.1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Answers reach {{ $labels.instance }} too old to use, so its devices are falling to their fail-safe."

      - alert: OutputsInFailsafe
        expr: poletop_outputs_in_failsafe > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The gateway {{ $labels.instance }} has outputs at their fail-safe. Run `poletop sites --troubled`."

      - alert: EquipmentFailing
        expr: poletop_outputs_failing > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot write to some of its equipment. Its log says why."

      - alert: GatewayConfigRefused
        expr: poletop_config_refused > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The gateway.toml of {{ $labels.instance }} has a mistake, and would stop its next start."

      - alert: ClockLost
        expr: poletop_clock_trusted == 0 and max_over_time(poletop_clock_trusted[1d]) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The gateway {{ $labels.instance }} no longer trusts its time of day, so `clock` inputs are missing."

      - alert: FrequentFailovers
        expr: increase(poletop_failovers_total[15m]) > 50
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps standing in for others. Look for a lossy or flapping link in its area."

      - alert: ControlThreadLate
        expr: rate(poletop_late_seconds_total[5m]) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is short of CPU."

      - alert: DiskFailing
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
          summary: "{{ $labels.instance }} is refusing certificates or messages."
