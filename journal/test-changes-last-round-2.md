# Later changes to tests in the last round, reviewed

The rule is that of [the first review](test-changes.md): a test that is wrong is replaced by one as strict, and someone who did not write
the change checks it. This follows [the last review](test-changes-last-round.md), and covers each test, rig and judge that was changed or deleted
between `870bfe7` and `a0f4b6d`. It was done by reading the differences, and nothing was run.

## Changed though the test was right

`history_and_alarms_come_through_failures` now runs for 50 s, and not 36. The historian so has 27 s to catch up after dark, where it had 13.
At 36 s it is reported to have failed in two runs of seven on a very busy machine. The likely cause is that a gateway's pages of history
[now wait their turn](bugs/n-watched-gateway-has-no-history.md) behind viewers' questions. **The system was not fixed, and the test's timing was changed.** That is not what the rule asks for.
Its assertions are all kept, and a test that was expected to fail showed the slowness.

*After this review the run was made 36 s again, and pages no longer wait for the viewers' rest. It then passed ten times of ten. That wait turned out not to be why it had failed on a machine with a load of 200, and the cause
is not known. The test of the backlog was rewritten with that change, and has not been reviewed.*

## Weaker than before, for a reason

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The planted bug `revision-forgotten-at-a-restart` need only fail a named test | No: the search missed it in 750 seeds. | **No.** The search still cannot find it, and [T8](bugs/t08-planted-bugs.md) stays open. A second planted bug covers the other half of its rule. |
| A gateway's doubt of an answer that lacks a gateway lasts 5 s, not 6, and its tests follow the constant | Yes: promise 1 allows a dead gateway only 5 s. | For still readings, yes. **While readings move there is no doubt,** as before the fix, and [promises.md](../docs/promises.md) says so. |
| `a_command_reaches_a_device_that_answers_no_read…` has a device that hangs up on reads, where it was silent | Yes: a silent one cannot be told from one that is off behind a bridge, whose command must wait. | For what is left, yes, and the opposite case is a new test. A device that has nothing to read and never answers a read gets no command. |
| `facts_cannot_grow_a_rank…` no longer asks that a rollback warn | No. That part of the fix held up every change, and was taken back. | **No.** The assertion is now `known_issue_b14_a_rollback_that_blinds_the_inspector_says_so`. A `put` is still refused. |

## Known issues that became plain tests

Each has the limits, workload and seeds that it had. None was deleted or given other seeds.

| subject | tests |
| --- | --- |
| timers and states | `a_timer_sees_a_lone_dip…`, `a_timer_that_has_just_been_reset…`, `a_state_that_reads_its_feeder…` |
| moves | `a_device_whose_gateway_was_revoked…`, `an_idle_gateway_that_is_given_a_bus…`, and `a_holder_hands_over_thousands…`, which asserts more |
| failover | `a_pole_that_wakes_from_a_pause_takes…`, `a_reserve_serves_a_site_alone…`, `a_dead_pole_costs_no_failsafe…`, `control_goes_on_when_every_keeper_dies…` |
| wrong values | `no_value_is_computed_without_a_living_gateway_on_harsh_links`, `a_controller_whose_clock_has_stood_still…` |
| memory | `no_slice_is_opened_that_a_board_has_no_memory_for`. It has the same slice and 64 MB, but is now against a whole node. |

## As strict, or stricter

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| [The outside check](../testbed/checks/outside/README.md), against its first version | No | Stricter. No row, limit or episode is gone, and a seed of `mixed` draws the same episodes. A timer may end 5 ms early, not 250, and is judged under faults too. Every leased output must be steady. It also judges late timers, repeated commands and readings that are left out. |
| Three tests of a flapping timer are deleted | Their rule is gone. | Yes. `no_dip_makes_a_timer_late_for_the_spell_after_it` has their cases, with both bounds. The simulator's flapping timer must end by second 8, not 11. |
| The gateway's rig says since when a timer's atom has held, and names the readings that an answer lacks | The protocol has changed. | Yes. No assertion changed for it. |
| What a node *held* looks older after its clock has lost time, and not all that it says | Its rule is gone. | Yes: the same losses and span, at ten moments, with either end speaking first. |
| A command whose value returns while a state is still in doubt is given again | Yes: it expected an unrelated timer to swallow a command. | Yes. A case with two states takes its place. |
| A kept state that an assignment drops first is handed over with no leader in between | Yes: its stub keepers named a device that real ones would not. | Yes. No assertion changed. |
| A node is strained for 100 ms after a pause | It is a new rule. | Yes. The old assertion is made at the end of that time. |
| A dead gateway on harsh links is done without by second 12, not 14 | Yes: it needed a write after the value had settled. | Stricter: every write from then on must be computed. |
| The plant judges a fail-safe with no version, and has devices that cannot be read back. `duplicate` judges a command that is given again when an optional reading returns. | They were blind to those. | Stricter. A late fail-safe from an old disk is only counted, and is a known issue. |
| The plant's process drops datagrams that come after the run's end | It is a new case. | Yes. Nothing after the end is judged. |
| The tests of seeds fail on a relapse to a wrong value, and play twenty seeds from 20,000,000 | No | Stricter. |
| The fuzzer of programs lets an aggregate recurse in a sweep | Yes: it failed a valid program. | Yes, for every other stratum. |
| Four tests that could be flaky, in [the last review's list](test-changes-last-round.md#new-tests-that-may-be-flaky) | They supposed a quick machine. | Yes. Every answer that comes is judged as before, and the thief must really have been asked. |

The others follow a new name or type, or add cases.

## The documents

No promise that stood at `870bfe7` was weakened in place of a fix. Two have gained exceptions that were true before and unsaid: a clock that loses less than a round trip, and
a very short dip that a timer can miss. Each has a known issue and a test. Two new ones were narrowed when their fixes were partly taken back, as the table above says.
The rest of what the documents now concede is the cost of a fix.

## New tests that may be flaky

Only the first is known to have failed, before it was lengthened. They are where to look first.

| test | why |
| --- | --- |
| `history_and_alarms_come_through_failures` | It runs in real time, and its new bound of 1% on the energy behind living gateways has no slack for a gap. |
| `a_random_program_of_deep_and_wide_formulas…` | It compares CPU times, within a factor of three. The worst that was reported is 1.6. It takes the best of 50 passes, but needs a clock that is fine enough to time one. |
| `quick_failures_do_not_end_the_wait_for_a_last_failsafe`, `a_device_that_is_let_go_gets_its_failsafe…` | They race a real wait of 5 s, with about 3 s to spare. |
| `known_issue_an_answer_that_is_repeated_on_a_serial_line…` | It needs the bug to show in one of 30 tries, in real time. |
| The simulator's tests of failover, the tests of seeds, and the known issues that need one bad draw | They are deterministic, but several lie within a few percent of their limits. Any change to a packet or its timing can turn one, so run them all on the last commit. |
