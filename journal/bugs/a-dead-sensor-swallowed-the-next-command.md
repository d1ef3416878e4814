# A dead sensor swallowed the next `hold` command

**Found by** a tester (a model) who wrote none of the code, on real processes. It came of [an earlier fix](a-timer-that-ran-for-a-fault-repeated-a-command.md).

**How it showed.** The one high `optional` sensor died, and an off-delay reset a latch. Later another bus went high and set it. That command was never written.

**Cause.** A value that returns just as a name leaves the frames is taken for the old command. But a state dropped its name for two reasons: because its fault had ended, or because something else had moved it.
`gateway/src/doubt.rs` had a case for each kind of doubt and of motion, and they disagreed on which was which.

**Fix.** One rule, for timers, ramps and latches alike. A state *turns* when it jumps or sets off in another direction. If it turns on an answer that lacks something new, it follows that lack, and keeps that name for as long as the lack lasts.
It takes another only if it turns just as something returns. So a name goes only when a fault has ended. Three things follow from that:

- A second fault must be news, but must not look like the end of the first. A follower counts its faults beside its name.
- While a fault is still moving it, a follower says that it *drifts*, and nobody concludes that they can do without it. That replaces the special case for a timer's end.
- Being afresh and following are separate, since an integrator that never rests can be both.

**Tests.** `sim/delays.rs` plays five stories on eleven kinds of delay, alone and beside integrators. Before the fix, four of the stories failed, each on several. The story is `a_dead_sensor_swallows_the_next_hold_command`.

**Cost.** Two more bytes in a frame for each follower. States that a dead sensor has moved stay named until it is mended.

**Not chosen.** Letting no follower's going explain anything: a gateway that misses the one frame in which the state is afresh would repeat the command.
Never concluding anything from a follower: with one sensor dead for good, any restart of a timer would swallow a command.
