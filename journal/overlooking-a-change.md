# A halted rule overlooks the change that broke it

## The problem

[The first halt](bugs/one-programs-fault-refused-anothers-tag.md) ignored the faults of a program's static bindings. Testers then had a crew's tag refused
in five other ways: two fail-safes for one device, a sum that overflows, an endless view, a fault in `main`, and a fail-safe that would widen a stop.
Each kind of error needed its own way of being ignored, and none could be ignored behind a fail-safe, a state or a command.

## Options

None was measured.

| Option | Why not |
| --- | --- |
| Teach the compiler and the reference to ignore each kind of error | There are about ten kinds, each in two evaluators. A missing row can loosen anything. |
| Store each claim's last fail-safe | A million values in a new stored form. It does nothing for states and commands. |
| Give the whole program the facts that it last ran with | It would miss the very tag that halted it. |
| **Give only the blamed rule the rows that it last ran with** | Chosen. It ran with those, so it runs, whatever the error was. |

## What was built

The halted text ends with a comment that lists, for each *culprit* rule, the changed rows that it overlooks. `halting.rs` in the language rewrites
the checked program: the culprit, and its own copy of each view behind it, read a view of the fact with those changes undone. No evaluator knows of it.

- An entry counts only while the fact has exactly the row that broke the rule. A later put of that key is seen again.
- All other rules see every fact, so `limit(I, 0) if tag(I)` still holds the inverter. So do the unfolded bounds of the culprit.
- The program still claims no more than its fail-safes, since the culprit may be the rule that should have tightened.
- The new rules compare variables with the ids. With literal ids in their heads, the planner could not have divided the grid.

## As little as will do

I first had the whole culprit overlook the change, with every rule of the same total or fail-safe. A tester showed within the hour that this hid the tag from the very
rules by which it acts, while `put --wait` said "In force". Most such faults come by way of a total, such as a count of untagged inverters that falls to 0. So there
are now four steps, and each is tried only if the same rule is blamed again:

1. Only the sums, counts and averages that the rule reads stay as they were. It sees a tag on its own device.
2. The rule itself overlooks the change.
3. So do the other rules of its total or its fail-safe.
4. All rules do, and the put's warning says so.

Any step can still hide a row, so `--wait` confirms no device that the row bears on at first hand, unless its value and its fail-safe are 0.

**When.** A slip in a fact should not fail a grid safe. So a program is halted only if another one reads the fact, or if the put turns some device off by a rule
that does not overlook it. A row with no number to mistype need only hold one. `main` is halted only in the second case. A tag on one feeder can then take the whole grid to its fail-safes, with an alarm, where
it was refused. That is the safe side, and a guard in the rule ends it.

## What is left

A change is still refused if no rule is blamed, as when a compile only takes too long. So it is if the fault is in the `topology`, which overrides follow,
or if a halt would list over 1,000 rows or 16 rules.

A resume is tried after each change. At first that held up the next change, by a second or two for an endless view. Now it is first tried by the compiler of shadows.
