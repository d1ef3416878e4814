# Stock inverters

No physical inverter was tried. The devices are pysunspec2's register maps behind pymodbus, with a reversion timer of our own.
The machine was shared and busy.

## A timer of whole seconds under a 2 s lease

A lease has 1.3 to 1.9 s left when it is written. Rounding up to 2 s would let a stale limit stand whenever a controller dies.
Rounding down to 1 s keeps that promise, and leaves less time for a takeover. I chose down, and restart the timer at every poll.

`cargo test --test sunspec -- --nocapture` prints each device's longest gap between restarts. Across the SIGKILL of its
holder, in three runs on loopback, it was 493, 685 to 728, and 664 to 694 ms, and no device reverted. With a hung and a
babbling device at the same site, the sound ones' gap stayed at 201 to 217 ms. A paused holder keeps the device's one
connection, so that device did revert, as it must.

My first rule restarted the timer whenever it would end before the lease. On paper that took nearly every lapse 0.8 s past its
lease, to save under 0.2 s. Now it passes the lease only when over 350 ms would be lost.

## Without a witness, every lost heartbeat moved the site

The test on real processes passed at once, but loopback loses nothing. Heartbeats come every 400 ms, and a standby with no
device to ask took over after 650 ms, though the holder was answering its pings. So the simulator got an option that denies
standbys their witnesses (`cargo test -p poletop-sim unwitnessed`). False takeovers of six poles in two minutes, one seed:

| | 1% loss | 5% loss, with duplicates and reordering |
| --- | --- | --- |
| As it was | 26 | 138 |
| A holder answers a host's ping with a heartbeat | 0 | 0 |

Counting the pong itself as a sign of life would need no message. But a holder that has restarted answers pings too, and holds
nothing. The simulator's gateways still fence, so it says nothing of two holders at one stock inverter.

Not solved: a holder that has lost its devices but not its peers keeps its site. It cannot tell that from dead devices, and
standbys that took turns to try would only trade the site.

## Smaller things

- `limit_kw` is reported as it was ordered while the device holds that step. `curtail.rules` raises a limit by a little from
  the one read back, and with whole percents rounded down it could never rise.
- A voltage needs `nominal_v` in the configuration. Taking the device's own nominal was rejected: were it line to line, an
  over-voltage would read as 0.6 pu and hide.
- From reading them: `sunspec` panics on a short answer during discovery, and `tokio-modbus` on a wrong count in debug builds.
  A release build aborts on a panic, so one bad device would have stopped a controller. We check each answer before they see
  it, and a test sends 800 spoilt ones.
