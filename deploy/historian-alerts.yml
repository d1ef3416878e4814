# Example Prometheus alerts for a job called poletop-historian, which scrapes the historian's `--metrics` address.
groups:
  - name: poletop-historian
    rules:
      - alert: HistorianDown
        expr: up{job="poletop-historian"} == 0 or time() - poletop_last_look_timestamp_seconds > 300
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No alarms are being raised. Gateways keep their history for only an hour."

      - alert: AlarmUnacknowledged
        expr: poletop_alarms_unacknowledged > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Nobody has acknowledged an alarm. Run `poletop alarms`."
