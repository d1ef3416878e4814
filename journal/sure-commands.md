# The compiler decides what ends a `hold` command

## The problem

A `hold` output is written once for each command, and a gap in the rules' value ends a command. But a fault can make a gap too: an `optional` sensor falls silent, or a state starts afresh.
The gateway tried to tell which at run time. Frames named every absence (`Unread`), states passed *doubt* on to those that followed them, with a count to 16 against loops, and two more sets of fields said what
rested on a ramp. Each of 21 bugs added a case, the manual needed a page of exceptions, and two rows stayed open. In both, a command was swallowed with no sign.

## The rule

With [missing timers](missing-timers.md), there is a large class of outputs that a fault can mark but never empty. `language/src/repeats.rs` finds them, and the plan gives each `hold` output one of three `Repeats`:

| output | the same value again is |
| --- | --- |
| sure | a new command after any gap |
| numbered | a new command if its number has risen; gaps mean nothing |
| any other | left to the device. One that cannot be read back gets an alarm in its place. |

`outputs/held.rs` is now the whole machine, with five states. `doubt.rs`, `asking.rs`, `protocol/unread.rs`, three fields of `Frame`, `is_held` on inputs and fields, and the pruning in `engine::dependents` are gone.
With both rules, `gateway`, `protocol`, `part` and `engine` have 505 fewer lines.

## What had to be decided

- **A deploy.** A new program's timers begin at 0, which makes a gap that is no word on the old command. A gateway sees revisions and not programs, and a gap that a *fact* makes is real. So a sure output carries a digest of the
  names of the states behind it, and only the first gap after that has changed is unsure.
- **The record outlives an unsure gap.** It used to be cleared when a command ended. It is now marked as interrupted, which ends any alarm, and makes the same value an unknown outcome even after a restart or a move.
  A command that the device refused leaves no record, and so is sent after any gap.
- **A number that falls** may be a restored fact or a counter that has wrapped. Ignoring it until it passes the old one would swallow commands in silence, and sending it could repeat one. So it is left to the device or the alarm, and later numbers count from it.
- **No `take` with a number.** The least value and the greatest number could come from different rules.
- **The warning cannot be exact,** since only the gateway knows which devices are read back. It is left out if the output's rules read a column of the same name from the same device, as `tap.rules` does.

The cost: a write-only output that repeats a value and is not sure now needs a number, or an operator. The old code sent it whenever it saw no absence.

## What no design can cure

A sure output with no number, at a gateway that is cut off from second 4 to 11:

| second | 1 to 6 | 6 to 9 | from 9 | right |
| --- | --- | --- | --- | --- |
| run A | 1 | nothing | 1 | two commands |
| run B | 1 | 1 | 1 | one |

The gateway hears 1, silence and 1 in both, and hosts keep no memory that outlasts a failover. To send is a duplicate in B, and an alarm after every outage would soon be ignored. So A's second command is missed.
`known_issue_a_command_with_no_number_that_ends_and_begins_again_while_its_gateway_is_away_is_given_anew` plays A, and `numbered.rs` shows that a number tells the two apart.

## The judge

`duplicate` used to excuse a repeat after any answer with no value, and a second check asked the reference whether a returned reading was to blame. It now excuses one only at an output that the program's text makes sure, or for a higher number.
That second check is gone, as nothing is left for it to excuse. Nothing judged a swallowed repeat before, and `convergence` now does (`checks/repeats.rs`). It goes by the gateway's own traces, and only for commands that stand for 3 s.

## Tests

| test | change |
| --- | --- |
| The gateway's `holds.rs`: seven tests of named absences, and `a_new_plan_ends_no_command_for_want_of_anything_…`. The unit test in `doubt.rs`. | Deleted with their mechanism. Three new tests there and two in `write_only.rs` cover each kind of output. |
| `if_a_fault_may_have_ended_a_command_the_device_decides_on_the_same_value` | At a sure output, a gap after a lapse now ends the command outright. The test has an unsure output and a deploy in place of that. |
| `missing_data_silence_and_a_new_revision_end_no_command`, and two tests of restarts | An answer with no value and a named absence is now an answer that cannot say, or is left out. |
| The simulator's `states.rs` and `delays.rs`: each that counted a gateway's versions | `assert_commands` counts what a write-only device is sent. A sure output must have each command and no alarm. Any other must have just one, and an alarm for a real second. Three that demanded that second are now `…_has_an_alarm`. |
| `delays.rs` | Each delay is played once, with the bystanders, where it was played with and without. Three stories use required readings and `kept` states, so that they demand exact counts, and one of them is played both ways. One of the latches in `LINKS` is `kept`. |
| `no_doubt_goes_round_a_ring_of_states_for_ever` | Now `no_pulse_of_a_ring_is_swallowed_or_repeated`, with a `kept` latch and with a numbered ramp. It allows no swallowed pulse, where it allowed one. The third ring is dropped, and a run needs five pulses and not six. |
| `known_issue_no_doubt_goes_round_a_ring_that_many_gateways_share` | Now plain, with its latch `kept` and its voltage required. |
| `known_issue_a_command_that_ends_by_a_comparison_with_a_ramp_in_doubt_…` | Now plain: the command has an alarm. |
| `known_issue_a_command_that_ends_and_begins_again_while_its_gateway_is_away_…` | It stays, for an output with no number, which is now a sure one. |
| The judge's two tests of returning readings | Replaced by two that demand or forbid the repeat for each kind of output. Two others now use a sure program. |
| Three stories of repeats behind `optional` sensors | They count only writes with `"new": true`. A socket's client is now told of the same value after such a gap, as one that may be in force. |

`second-numbered` is a new case. Seeds from 90,000,000 draw `afresh`, timers in outputs' own rules, and numbers.

## The first 200 of those seeds

Of seeds 90,000,000 to 90,000,199, seven failed, all by `convergence`. None repeated or swallowed a command.

| seeds | what failed | what is known |
| --- | --- | --- |
| 90000019, 90000035, 90000143, 90000193 | `pulses.rules` on lossy links: a timer's command is fail-safe for up to 2.6 s too long. | Three were played again with a leased output, and no timer, state or `hold`. Two of them were late all the same, and 90000143 was not. |
| 90000011 | A leased output relapses on harsh links. | Not looked into. |
| 90000028 | A value comes 0.2 s late after a controller's restart. | Its device lapsed as another host took over. |
| 90000166 | The record has no write of `order` at the inverter `i1`, even under the first revision, where it is leased. | A later edition has `order` at the battery `i1`, and the record goes by name and id alone. It passes when the battery has another id. |

## The next 200

Once dropped outputs stayed in the plan, 29 of seeds 90,000,200 to 90,000,399 failed. Two changes to the testbed, and none to the product, went with a fall to three.

- These programs give the name `order` to outputs of different tables. `stale` looked for a dropped output's fail-safe in the last revision that declared the name, whatever its table. It now looks in the last that declared it for that device.
- A record cannot tell `order` at the battery `i1` from `order` at the inverter `i1`, as in 90000166. A battery's output now has another name. So the search no longer moves an output between two tables that share ids, and the record would need the table to judge that.

| seed | what still fails | what is known |
| --- | --- | --- |
| 90000296 | A lapse goes to 2, and the judge wants the 1 of an ended timer. | The timer ended within a millisecond of the plan that dropped its output. A dropped output's fail-safe is a constant, and the write still bore the old revision. |
| 90000307 | As 90000193. | |
| 90000372 | A `hold` output is fail-safe for 0.1 s too long. | Not looked into. |

Of seeds 50,900,000 to 50,900,099, five failed: 50900009 by a needless fail-safe, and 50900031, 50900043, 50900051 and 50900081 by one that lasted up to 0.5 s in a lull. They were not looked into.
