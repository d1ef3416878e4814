# Timing other programs, and the largest feeder

## From a step in a reading to its last setpoint, at full size

**Problem.** `thermal.rules` and `backstop.rules` had been timed only in simulation, on 100 controllers, with 28 steps a run, and not
against `first-working`.

    benches/run --with first-working HEAD --runs 5 --seconds 50 thermal-readings backstop-readings

**Each version runs its own plant and runner,** on one scenario file. `first-working` can already play readings back, and the time is worked
out from the record, whose files have not changed. Today's runner with the old controller would also need the old configuration, API and
traces to be understood for good, so we did not try it.

**How many steps.** Under `thermal.rules` feeders share nothing, so a tenth of them step at once, every 2 s: 1,084 steps in 50 s. Under
`backstop.rules` every step changes all 38,000 setpoints, so steps must take turns. They come 1.5 s apart: much closer, and `first-working`
would not have finished one before the next, and later versions would be timing their budget for steps. That is 31 a run, so the last lines
of the output pool the runs, and a p99 needs four or more.

**What flatters it.** Played readings have no noise, so no step is lost in it. **What does not:** each plant reads a sheet of 38,000 rows
at each step, and a reading that falls due meanwhile is late by that much, in both versions.

The first full-size runs were on a machine at a load of 120 to 290, and all four were void, with the plant 33 to 185 ms late. They show only
that the method works: `thermal` took 267 ms at the median in `first-working` and 77 at `b838533`. Under `backstop` both versions
starved, left inverters in fail-safe and failed the check of convergence; the same scenario in simulation kept every promise, at 121 ms.

## A hundred episodes of the largest feeder

A feeder can have an episode only every 7.5 s, or 12 on harsh links, so the largest had between none and eight in a run. `largest` and
`largest-harsh` fill the grid with copies of its whole area (14 on 1,000 controllers), and the report counts every feeder that ties for the largest.

    benches/run largest largest-harsh

Simulated at `ed66d5a`, seed 7: `largest` has 130 episodes in 88 s, at 54 ms at the median and 61 at worst.

**A surprise:** on harsh links, 140 holds gave only 26 episodes (377 ms at the median, 532 at worst). The feeder has 56 poles, and about 20
of its 800 inverters lapse in each second. Each lapse is brief, in all a quarter of a percent of that feeder's time, but the limit then takes
2 or 3 s to climb back from the fail-safe, and an episode starts only when every limit is at its rating. We left the definition and the
workload alone, and made the run five times as long. So these episodes are the ones that began at a lucky moment.
