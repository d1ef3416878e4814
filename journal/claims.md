# A write is decided by one pure function of claims

**The problem.** `Outputs::admit` and `Obedience::obey` decided every write between them, in a file of 951 lines and its neighbour. They changed a port as they
refused it, and said only "no". So nobody could tell an operator why a setpoint was held back, and a second program had nowhere to stand.

**The choice.** Three steps, of which the middle one has no effect.

1. `Outputs::hear` notes what an answer shows whatever becomes of it, such as that an output is returning to service.
2. `Outputs::decide` gives a `Reason` to wait, or takes the command. For a leased output, `claim::merge` then says whether to write or to renew.
3. `taking.rs` carries that out, and keeps the reason.

The first step was not in the plan. Catching up must begin on an answer that is then refused, so it could not be part of a pure decision, nor wait for an acceptance.

`merge` takes a slice of claims, and its unit tests give it two. A port held only one, until [programs ran side by side](programs-apart.md).
A write's source is part of what makes it the same as the last: a fail-safe that rules have computed is written again as theirs, as before.

**Reasons** go to `poletop why` and the console as the enum. The history stores the phrase, so that old periods outlive a variant, and only for time in fail-safe.
On real processes, the story `why_hides_that_a_gateway_holds_a_setpoint_back` fails on the build before and passes now.

**No circles.** The gateway's modules now import each other in one order, and `rules::layers` says which ones do not. It leaves out `lib.rs`, which wires them together.

## An answer in doubt may tighten

An answer that lacks a gateway which may be alive [could only confirm](known-to-be-alive.md) the last whole command. So a real overvoltage elsewhere on the feeder cost a fail-safe, where a lower limit would have done.
Such an answer may now tighten a leased output that has a `take`. It is compared with the output's claim, and not with what is written, since an override may be lifted.

| option | why not |
| --- | --- |
| Let it loosen as far as the last whole value. | A cut that it has just made would lift for want of a reading. |
| Let a new plan that has never heard the gateway carry on the old plan's value. | The new plan's rules may make more of that reading. Such a plan gives nothing looser than its fail-safe, so a deploy while a gateway is half heard still fails its neighbours safe. This was [later allowed](one-edge-for-all-plans.md), for a value that the new plan gives too or tightens. |

An answer that cannot prove its order already renewed an equal value. That now has a test, in `tests/rules/tightening.rs` with the rest.

## The lease is in the plan

`LEASE` meant two things: a setpoint's life, and how long to wait for anything. The first is now `plan::Timing`, in each part and duty, and the second is `PATIENCE`. Both are 1,995 ms as before.
`Timing` stores only what a lease has beyond 2 s, so no plan can have less.

[Declared leases](declared-leases.md) has what followed.

A near miss: the overrides had a `PATIENCE` of their own, of 3 s, which the mechanical edit all but replaced. It is now `LONGEST_DELIVERY`.

## Tests that changed

| test | change | why |
| --- | --- | --- |
| The gateway's models | Call `Outputs::offer` and `force`. | `admit` has gone. |
| The historian's tests of periods from other builds | Expect one more byte at the end. | A period has its reason. |
| Tests of the controller and of links | Name `PATIENCE` or `LONGEST_LEASE`. | The same number, renamed. |
| Fourteen planted bugs | Are planted in the new modules. | They no longer applied. The search has not been run against them since. |
