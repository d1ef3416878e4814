# A report from during a restart tripped no latch

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A slow meter reported 1.2 pu while its gateway restarted. The rules computed from that report, but a `kept` latch did not trip, and the inverter had full power.

**Cause.** One report must not act twice, and a row does not say when it last jumped. So a start took every earlier report for one that had acted.

**Fix.** No report can have moved a row that nothing has ever set, so any may. That costs nothing.

**What is left.** A row that has been set before, as by an earlier trip and reset, still waits for the meter's next report. The time of its last jump would cure that, but only a calendar could date it across a reboot or a move.

**Test.** The story `a_report_from_during_a_restart_trips_no_latch`.
