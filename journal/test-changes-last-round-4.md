# The final changes to tests, reviewed

The rule is that of [the first review](test-changes.md): a test that is wrong is replaced by one as strict, and someone who did not write
the change checks it. This follows [the last review](test-changes-last-round-3.md), and covers each test, rig, judge, model and planted bug that was changed
between `7f1200a7` and `84a70b6b`. Each planted bug applies, and the fuzz targets compile. No plain test became a known issue.

## Eased

| change | what was done |
| --- | --- |
| A wrong reading after a repeated serial answer voided its trial if the scripted meter had stalled for 100 ms. That also let off a meter which no delay may mislead, and late answers, after which the driver listens for longer. | **Put back.** No trial of that meter is void, and one with late answers only after a stall of 500 ms. What can still be void is the known issue's own case. |
| The test of a gateway that is heard but late stopped judging after 10 s, as the last review found. | It was already back, as `known_issue_no_value_is_computed_without_a_gateway_that_is_heard_but_late`. |
| At a board's first start the simulator skips [asking the controllers for their slices](bugs/n-empty-keepers-save-a-deploy-at-once.md), which real keepers do. So its cold starts are a little too quick. | **Not put back**, since that would redraw every simulated test, and named seeds would lose their meaning. Without the skip, all the tests of the simulator and the search were run on `d9b06215`, and one failed. It is no promise: wide bands sent 1,851 packets and the right ones 1,833, in seed 1 of `wrong_bands_cost_traffic_or_time_and_no_promise`. Seeds 2 to 16 pass. |

## As strict, or stricter

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The judge of duplicates asks the plan that made a write whether it was leased | [Yes](bugs/n-judge-took-a-cancelled-lease-for-a-hold.md). | Yes. Commands are judged as before, and that write as any leased one. |
| `a_dip_that_only_a_new_plan_finds_in_the_past…` is two tests, with timers of 1 s and 4 s | Yes: its timer of 4 s ran on only through a bug. | Yes. The limit of 1.6 s is lifted only while the timer rightly runs again, and the values are now judged. |
| `a_gateway_that_returns_brings_a_value_back…` lets no case go back | Yes: it asked for the bug. | Stricter. |
| Three tests of a start with an empty disk make the hosts forget the gateway | Hosts that remember now get it a fail-safe, as they should. | Yes. They keep their old case, and `hosts_that_remember_a_gateway_stand_in_for_no_permit` has the new one. |
| The answer in `no_total_lacks_a_gateway_that_was_never_out_of_touch…` says that it is recovering | It was written by hand, before that field. | Yes, with the simulator's new test of real hosts. |
| The hub whose hosts are all keepers now has a reserve that is none | That is the fix. | Yes: the same fault, and no fail-safe. |
| A removal's mark stays through a move, in the keepers' test of a device that is put back | Yes: it asked for the bug. | Stricter. |
| Two known issues have more draws: 1,000 for 100, and 8 for 1 | No. | Stricter. The limits are the same. |
| A scripted forwarder that is held up for 200 ms counts as a device that has come on | It raced the machine. | Yes. A run was seen to use all eight hang-ups. |
| Two tests of the inspector and one of previews wait for an answer that is not marked as late, presumed or missing | They raced the machine. | Yes: the same assertions. |
| Tests take their ports from `testbed/ports`, and the test of `--check` has a process to itself | [They lost their ports](bugs/n-tests-lose-their-ports.md). | Yes. |
| The keepers' bench checks administrators' signatures, and reports what the controllers have answered | They are new inputs. | Yes. Its controllers are heard when they were before. |
| The plant gives two samples of one instant the same values | [Yes](bugs/n-plant-gave-two-readings-one-time.md): no judge could tell them apart. | Yes. The judge is unchanged. |
| `control-room` follows the new key of a gateway's alarm, and the scripted serial device takes longer writes | The first crashed. | Yes. |
| The fuzz target `messages` no longer reads a gateway's disk | No. | Stricter: `disks` reads it and starts a gateway on it. |

The other known issues that became plain tests have the limits, workload and seeds that they had. Where a harder case still fails, it is a new known issue.
The remaining changes follow a new name, field or form, or add cases.

## Races

The new tests that use real time, sockets or processes were read, and no race was found. On a busy machine the drivers' tests of readings and commands passed six runs at once, and the inspector's new ones four in a row.
The drivers' three newest known issues failed as expected in 60 runs at once, and the one with a stray byte with 55 patterns of delay.
The simulator's tests are deterministic, but any change to a packet or its timing can turn one. Run them all on the last commit.
