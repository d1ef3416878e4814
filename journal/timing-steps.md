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

At `2d8b82f`, again starved (loads of 100 to 650), two runs of `backstop` never left fail-safe, and one sent five times the packets of
`first-working`, which ran between them and did not fail. The loads differed, so that proves little. But simulation shows that slow links now
multiply traffic more than they did. On 100 controllers, 28 s take 48,000 packets. With 15 s of them at 400 ms + 0 to 200 and 5% loss, they took
97,000 in `first-working`, 133,000 at `2bc9174` and 207,000 at `2d8b82f`. All recovered. Where the delay comes from a lack of CPU, that can feed itself.

## A hundred episodes of the largest feeder

A feeder can have an episode only every 7.5 s, or 12 on harsh links, so the largest had between none and eight in a run. `largest` and
`largest-harsh` fill the grid with copies of its whole area (14 on 1,000 controllers), and the report counts every feeder that ties for the largest.

    benches/run largest largest-harsh

Simulated at `ed66d5a`, seed 7: `largest` has 130 episodes in 88 s, at 54 ms at the median and 61 at worst.

**A surprise:** on harsh links, 140 holds gave only 26 episodes (377 ms at the median, 532 at worst). The feeder has 56 poles, and about 20
of its 800 inverters lapse in each second. Each lapse is brief, in all a quarter of a percent of that feeder's time, but the limit then takes
2 or 3 s to climb back from the fail-safe, and an episode starts only when every limit is at its rating. We left the definition and the
workload alone, and made the run five times as long. So these episodes are the ones that began at a lucky moment.

## The whole benchmark, on a busy machine

`benches/run --also 100 300 --seconds 20` took 13 minutes at `5d357a1`, at loads of 100 to 470, and 9 of its 11 full-size runs were void. Two of
those met a full disk. In `harsh` (seed 31) **convergence failed** on the largest feeder: a pole carried 86 kB/s and overflowed its link, so it
seems to have taken its head's site, and kept it. No record was kept. Pausing both substation controllers has a pole do that, but the
feeder recovered in all 24 simulations and 2 real runs that we tried.
