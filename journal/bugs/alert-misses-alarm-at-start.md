# The alert `KeeperAlarm` missed an alarm at a start

**How it showed.** A keeper started with a damaged store and raised its alarm, and Prometheus did not fire. This is part of row H9.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`.

**Cause.** The counter was 1 at its first scrape, so it never increased.

**Fix.** The rule, and the dashboard's count, also take in the alarms of a process that has started within their window.

**Test.** The story `alert_misses_alarm_at_start`, in `testbed/checks/bugs`.
