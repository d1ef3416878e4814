# Frames and cuts: the root answers each child at once

## The problem

`design.md` starts from a wave: leaves send so that their frames meet at the root, which then answers everybody. It also
wants frames to acknowledge each other, and every setpoint to come from one cut.

## Options

1. **A wave.** Each leaf steers its 200 ms timer by feedback from its parent. A pole that serves two feeders has two
   parents and so two phases, and frames for one peer share a packet only by luck. An answer comes up to 200 ms after the
   frame, so it is a poor acknowledgement, and QUIC would send its own.
2. **Everyone ticks on a phase of its own, and the root answers each frame as it arrives**, with that frame and the
   newest of every other child. One timer for each board. The answer is the acknowledgement, one round trip later, so a
   loss in either direction is known early and has one repair: the child sends again.

We built the second. It costs the root a pass for each frame instead of one for each tick, which is why the engine computes
only the rows for the child that is being answered. Two poles of one feeder get answers from different cuts; each is a
real cut, which is all that is promised, and once the readings stop moving they are the same cut.

News, meaning a change in which rows exist, goes out of turn, twice, to everybody, from a token bucket on each channel.
[pacing.md](pacing.md) has the measurements.

## Ages without synchronised clocks

The design echoes the peer's clock in every packet to bound the time in transit. That charges each frame the whole of that
packet's round trip. Instead each side keeps a *floor* for the other's clock (`time.rs`): the best "it read at least this
when I heard it" so far, less 0.1% for drift. A frame's oldest reading is then stamped **on the receiver's clock**, erring
early. Queues, pauses and reordering add to the age by themselves, with nothing to measure. The age is overestimated by the
fastest one-way delay at each hop, which is the least that can be done without assuming that links are symmetric. A clock
sample rides in one packet every 1.5 s, and gives the round trip for free.

## Numbering

The design numbers a frame by epoch, boot and counter, and has the answer name all three. Here a packet begins with four
bytes that bind it to one boot of each end, and one counter serves a whole boot. An answer goes only to the boot that asked.
So the answer names just the counter, and a boot need only be random, not ordered, which an empty disk could not do anyway.
The sessions could have been left to QUIC, at no cost in bytes. We kept them in the core so that the simulator tests them.

## Where we left the design

- A child is dropped when it has been *silent* for 1.15 s, or its oldest reading is 1.75 s old, not at one age of 1.5 s. With
  one limit, a middle node that still held a dying leaf's frame would be dropped by the root at the same moment, with all
  its other leaves.
- A node whose parent is silent marks all that would have come down, serves the setpoints that do not depend on it, and lets
  the others run out their leases. It does not guess what the root would have said.
