# 100,000 reports in a second lose nothing, but can cost a lease

**Found by** the model that fixed [the dropped reports](a-burst-of-reports-was-dropped.md), in a story that it wrote to check that fix.

**How it showed.** One gateway had 20,000 inverters with five slow meters each, and a quick sensor, all in one program under the usual lease of 2 s. All reports were read in 1.3 s, and each of the 200 inverters that were watched followed them. But 3 s after they began, an inverter failed safe. That was so in two runs of two, and not in one run where the reports took 10 s. It was a development build on four cores of a saturated machine.

**Cause.** Not fully traced. The gateway's thread was about 85% busy over the last 10 s of a run, and the burst changes all 20,000 outputs. Each new frame reads all 100,000 inputs again, and about a third of that thread's time went on looking sensors up by name, in `Sensors::awaited_until` and `Sensors::lacks`.

**Left.** It is open. The first thing to try is to give those two the `SensorId` that the reader already has.

**Tests.** The story `a_hundred_thousand_reports_at_once_cost_nothing`, which is too heavy for every run.
