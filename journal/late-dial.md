# A dial that finished late

## The problem

On real processes, and never in simulation, a feeder that nothing had touched failed safe in about one full-size run in ten. For a long time we had no record of it.
Then the fifth independent check kept one (`deploys`, seed 551002): the pole p266 wrote until 3.08 s, its leases lapsed at 4.48, and a standby took over at 5.19.

## Wrong guesses

- **That traces, which are written on the control thread, were waiting for the disk.** We had put this in the documents. The run with the record had traces off.
- **That the log was.** It has had a thread of its own from the start.
- **That p266 had stalled at all.** The check's program carries each reading's time into the setpoints, and the root's setpoints had a fresh reading from p266 at every tick of the gap.
  So p266 was sending and was not being answered: one direction of one link was dead for 2 s. The standby's takeover was the rule for a stranded holder, working as it should.

The simulator has its own model of connections, in which any packet completes a handshake. So no number of seeds could have found it.

## The cause

At a start both ends dial. If one dial loses its first packet, the other wins and frames flow. The loser finishes later, and "the newest connection is the one sent on". But a QUIC client is finished
half a round trip before its server. If the client's last handshake packet is lost, it has left a connection that works for one that the peer cannot read, until a timer that has doubled with each earlier loss.

We ran pairs of real transports on the link model, one end starting late, and took the longest gap between frames in each of 8,000 directions.

| gap, in frames of 200 ms | 3 | 4 | 5 | 6 | longer |
| --- | --- | --- | --- | --- | --- |
| standard links: what 1% loss explains | about 35 | 0.4 | | | |
| before | 34 | 10 | 1 | | |
| after | 32 | 1 | | | |
| 10% loss, before | 2,288 | 310 | 38 | 3 | **13 and 22** |
| after | 2,285 | 280 | 30 | 1 | |

On harsh links the longest was 37 frames, and is 20. `cargo test -p poletop-node --test transport once_frames_flow -- --nocapture` prints the row for 10% loss; the others are the same test with other links.
A thousand boards starting on one machine stretch the first round trips, and so that timer.

## The fix

When the peer's connection is accepted, our own unfinished dial is closed. Both ends cannot do so: a server finishes after its client, so an end that accepts knows that the peer's dial is done.

We thought of keeping the dial and sending on it only once the peer had confirmed it. That needs a third state, and pays for a handshake that nobody wants. It was not built.

`a_dial_that_finishes_late_does_not_replace_a_connection_that_works` loses each packet in turn, and fails without the fix.

## What else we looked for

The same measure after restarts, cuts and one-way cuts, and over 250 s so as to cross QUIC's first change of keys, on four kinds of link, 3,000 pairs each; and 78,000 pairs on harsh links with bursts of frames and a stream.
Every tail fell off as loss alone would have it. Those experiments were not kept. A *first* connection on harsh links still takes over 3.9 s once in a thousand.

We had also wondered if this was behind a reaction of 1,110 ms in `faults-neighbours` (seed 1001) and 37 violations in `harsh` (seed 1002), neither with a record. The old code did not repeat either, in three runs and four,
so we do not know. In simulation, loss alone gave one fail-safe of over a second in 26 runs of `harsh`, which is too rare to explain the violations. A benchmark run that goes wrong now keeps its record, and names the check.

The record fits this cause, but has no packets in it, so it is not proof that this run met it.
