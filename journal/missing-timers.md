# A fault makes a timer missing, never false

## The problem

A timer had to say true or false, and after a fault it guessed. Three rows of known issues came of that, one for each guess:

- It *started again* after a restart. So `limit(I, 0) if hot(I) for 30 s` gave full power by rule for 30 s at an unbroken over-voltage, and a `hold` output
  with one value before the end and another after was operated twice more.
- It *ran on* through a change of facts that its gateway had missed, though the atom had been false meanwhile.
- It took the hole that a restarted gateway leaves in the past for a dip.

An exhaustive model of one timer, with ticks in which its gateway is blind, breaks both guesses: "starts again" goes from true to false with no dip, and "runs on" is true
before the atom has held. The third answer, *missing*, keeps both properties. The language already said what missing means.

## The rule

A timer that may have ended, and cannot show that its atom has held since, is **blind** (`states/timer.rs`). It counts again from what it can see, and is missing, in the present and
in the past that other timers read, until it ends or sees a dip. A timer that had ended goes on bounding its output's fail-safe by its cut. `afresh` keeps the old meaning.

## What had to be decided

**Which timers may have ended.** In one start that is known. After a restart it is not, since any disk may be old, so every timer is blind at a start and at a move.
The disk only notes which had ended, as a hint for the bound. I rejected trusting the disk's "not ended": a crash just after the end, or an old disk, would make the timer false again.
I also rejected letting every blind timer's cut bound the fail-safe. It never lifts a cut, but a timer of an hour would then cut 55 minutes early.
The cost: after an empty disk or a move, the output has its declared fail-safe and not the cut, until the timer ends.

**An upgrade.** Earlier releases saved nothing of a timer. Take two runs of `limit(I, 0) if hot(I) for 1 h`, in each of which the old gateway is stopped, and so writes its fail-safe of 1 kW.
In one the atom has held for two hours, and in the other for two minutes. The new gateway finds the same state file and the same value at the device, and hosts have only the last 3.7 s.
The first run wants 0 at once. The second wants the declared fail-safe, since a timer never ends early. To take every timer for ended would cure the first, at the price of that early cut and of
a cut of every healthy device until its first answer. It could not undo the old gateway's own write either. So this stays open, as for an empty disk, and the changelog says to hold such devices with an override.

**The first deploy.** A gateway's first start looks just like one with a replaced disk. With every timer blind, an atom that holds from the first deploy kept its output in
fail-safe for the timer's whole time, and the simulator's warm-up waited for that, which shifted two tests by 14 s and 5 s. Three ways to tell were tried:

| way | result |
| --- | --- |
| The age that goes with an assignment, if it is of revision 1 | 38 of 40 gateways got no age, since a first plan is not delivered as a change. A keeper with an empty disk also takes a plan for the first. |
| No host remembers an earlier start | Not built. It is wrong after a lost disk and a blackout. |
| The keepers already record which gateways have ever had a permit | Chosen. `Permit::is_first` is one bit. A gateway that misses its first permit is merely blind. |

**A missing timer must not hold up a trip.** A mark is static, so `trip(B, 1) if hot(B) for 30 s. trip(B, 1) if worse(B).` would have lost its instant trip for 30 s after each restart.
That is the usual shape of a protection curve, so a warning would not do. I weighed four designs:

| design | why not |
| --- | --- |
| The timer shows "ended" while blind | It ends early, and does nothing for `hold` outputs. |
| The gateway runs its circuit with the timer both ways, and obeys if they agree | Whether that is possible depends on placement, so the reference could not match it. |
| A "certain" and a "possible" copy of every view that depends on a timer | It doubles those views' frames, and aggregates need a mark anyway. |
| **Implied rules, for timers that only outputs and states test** | Chosen. |

Such a timer marks nothing by itself. For each rule that tests it, an implied rule faults if the timer is missing, the rest of the body holds, and the output's other candidates do not already settle the
matter (`checks/missing_timers.rs`). Faults are the one mark that depends on readings, so the compiler, the engine and the judges needed no change. It costs a hidden copy of the output's rules.
A view has no measured column to fault in, so a timer that a view tests is still a plain required input, and `check` warns if that can hold up another rule.

**A timer no longer reads itself.** Its reset was `next t(D, 0) if t(D, _), not hot(D)`, which would have kept a missing timer missing for ever. It now takes its devices from their table.
Timers that read each other through views have the same trouble, and count as `afresh`. A ring through a state does not, since a state keeps its row in the past.

**Which dips count as seen.** Any answer in which the atom is false. A dip that is only in an answer's past does not count within 3.7 s of a restart behind it, nor if it is of a new atom from before that atom's plan came.
Those make an ended timer blind. The second was an old bug that one test showed in 2 of 6 draws: the old plan's last answer can be 0.8 s old, so nobody has seen the old atom between that and the new one's start.

**The past is 3.7 s, and was 3.3 s.** A running timer started again in 5 of 20 draws of a test that cuts its gateway off for 1.9 s: a calm scope's 0.8 s, the cut and 0.4 s to recover came to over 3 s. A running timer now keeps its count for 3.4 s.
Noisy timed readings cost 12% more bytes by arithmetic, which the cost model's twenty ticks already covered. I did not measure that.

## Wrong guesses

- I expected convergence to need no change. But the plant looks at a state only each tick, so a timer that came back from missing had acted up to 200 ms before the record showed it. A counting timer had always been unrest, which hid that.
  A state's change now counts from the look before. The judge also takes a missing timer's bound from its gateway's account, as `stale` does.
- One run of the capacitor lost its lull. That was the plant: a frozen calendar stood exactly on a second, and read one less or not by whether the gateway had just run. It now stands in the middle of one.

## Cases whose expected result has changed

All are devices with no reading of a timer.

| case | change |
| --- | --- |
| `second-capacitor/gaps`, `second-hold/timed` and `second-hold/no-timer-file` | Nine timers have `rate` or `next` in place of `failsafe`. |
| `second-hold` | `limit` of i1, i2 and i12, and `trip` of i12, are `hold`, since the atom is false. `limit` of i4 and i11 is 2, since the missing timer's rule could only have given more. |

`second-missing-timers` is new, and its results were written before it was run.

## Tests

| test | change |
| --- | --- |
| `known_issue_a_timer_that_starts_afresh_gives_a_hold_output_no_other_value`, `known_issue_a_timer_runs_on_when_a_gateway_restarts_before_…`, and the story `an_ended_timer_runs_on_through_a_missed_threshold` | Now plain, with the same bodies. The first is `a_timer_whose_gateway_restarts_gives_…`. |
| `a_timer_that_has_ended_stays_so_while_its_new_atom_holds` | **Weaker at one of its four times.** For the deploy at 8.3 s it allows several writes of 0, since the timer may be blind. Any other value still fails it. |
| The timers of the gateway's `states.rs` | They are declared `afresh`, which is the meaning that they were written for. `blind_timers.rs` and the story `a_restart_lifts_the_cut_of_an_ended_timer` test the new one. |
| `the_past_reaches_back_though_sensors_change_as_often_as_they_may` | It draws 12 more changes, to fill the longer past. |
| The keeper's `large.rs` | A second permit differs from the first in `is_first` too. |

## A flaw in the judge

`convergence` took the row that bounds a fail-safe from any gateway that still ran a plan with the timer. After a move that can be the old gateway, which writes nothing.
It then demanded a cut that the new gateway cannot know of, and `no_fault_takes_an_end_back_…` failed. It now takes the row of the device's own gateway. The test is unchanged.
