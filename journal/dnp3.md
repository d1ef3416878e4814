# DNP3

**The problem.** A North American co-op's SCADA speaks DNP3, and poletop had only IEC 104 and Modbus.

## Whose code

| option | outcome |
| --- | --- |
| The crate `dnp3` | Its licence forbids this use. It was not read. |
| Bind opendnp3 | It is C++, and at the end of its life. The system is to be Rust, and a master's bytes would reach unsafe code. |
| Write the outstation's side | Chosen. opendnp3's master, from PyPI's `yadnp3`, is then an independent judge. |

We did not have the text of IEEE 1815, and claim no subset level. The evidence is that this one master works.

IEC 104's loop became `conversation.rs`, with a trait for a protocol that does no I/O. So both share the dating of commands, the thread that saves them, the time limits, and the rule for what is news.
TLS is one more such protocol, around another. As a stream under the loop, its own buffer would have hidden when the socket was last empty, which is what dates a command.

## Nothing false shown as good

- **Some variations have no flags.** A value that is invalid, or does not fit, is sent in the nearest variation that has them.
- **Integers.** 1.045 per unit is 1 as an integer, so numbers are floats by default. `dnp3_scale` serves a master that has no floats.
- **Overflow.** To drop the oldest events could drop the only one that says that a point turned invalid. Each point's last event is kept instead.
- **An old event after a new static value** would put the old value back. So whatever reads a point also notes an event if the value is news, and the last event is always right.
- **Times.** A valid event is dated by its oldest reading, and an invalid one by now. So a recovery could be dated before its failure. Each point's times are made to rise.
- **An unknown outcome gets no response,** as in IEC 104. Every status says either done or not done.

## Events between connections

A buffer for each connection is simplest, but then each reconnection is a "restart" with events lost, and a master that dials for each poll gets none. One buffer for all lets one master's confirmation take another's events.
So there is one for each IP address and link address. A master may reconnect before its old connection has timed out. It then starts afresh, with the restart flag, and the old buffer is dropped, since that no longer knows what the master was told.

A master that knows nothing of unsolicited reports never confirms the empty one. It is sent three times, no read waits for it, and so no setting is needed.

## TLS

The cluster's own authority was not used: a utility's masters have their own, and poletop's certificates never expire. webpki refuses a client's certificate that is marked as an authority's, which a self-signed one usually is.
So a certificate that is itself in `trust` is accepted as it is. The workspace's rustls now has TLS 1.2, for older masters. Every other link still names 1.3 alone.

## Tests

Four of opendnp3's masters watch a running village at once: unsolicited, polling, over TLS 1.2 and over 1.3. A fifth has a stranger's certificate, and gets nothing. They set a ceiling, a toggle and the stop, the leader is killed, and they set the ceiling again.
The other keepers are then paused, and every point must turn invalid. **A wrong guess:** the test first demanded that a feeder with a muted sensor is never valid. It was, for 0.9 s, on a true reading from before the scenario began. The masters now start after that.

Random bytes never pass a checksum, so the fuzz target `control_room` also plays its input inside sound frames. Seven minutes of it, 473,675 inputs shared with that target's other readers, found nothing.
Each run of the tests also plays 30,000 mangled conversations.
