# The transport between controllers

A pole may use 3 kB/s and sends or gets about 25 packets a second, so each packet can cost 120 bytes in all. The first
trial of quinn (before this code) had two packets in five as QUIC's own. So the daemon drives quinn-proto itself, on one
thread, and decides when QUIC's timers run.

Unless it says otherwise, a figure is from real transports on the scenarios' link model under a virtual clock:
`cargo test -p poletop-node --test transport -- --nocapture`. The rejected options were one-line edits, not kept.

## Acknowledgements

The plan was to ask for a long acknowledgement delay with QUIC's ack-frequency extension. That does not work: quinn
clamps the delay to the round trip (or 25 ms), and frames are 200 or 400 ms apart. But quinn will put an acknowledgement
into a packet that is going anyway. So while only frames flow, a connection's timers are put off until 500 ms after its
last frame, and by 2 s at most. Handshakes and streams get their timers on time.

UDP packets for 1,000 frames of 60 bytes, and bytes beyond the frame for each, IPv4 and UDP headers (28) included:

| links, frame period | ack frequency, timers on time | timers put off |
| --- | --- | --- |
| standard, 200 ms | 2,099; 114.7 | **1,000; 59.0** |
| standard, 400 ms | 2,100; 123.7 | **1,000; 61.0** |
| harsh, 200 ms | 1,926; 105.2 | **1,001; 59.9** |
| harsh, 400 ms | 1,713; 95.2 | **1,000; 59.1** |

Of the 59, 28 are IP and UDP, 16 the tag, 4 the connection id, and the rest headers and the acknowledgement. The price
is that QUIC overestimates the round trip (89 ms for 50 in one trace), so the first loss in a stream is found later.
On real processes the median pole used 1.8 to 1.9 kB/s (Lakeshore at 60 and 100 controllers, standard links).

## Frames are never held back; streams are

There is no congestion window and no pacing: a late frame is worthless, and the controller limits its own rate. Streams
have a window of their own, which follows what the path delivers in a round trip plus 100 ms. It starts at 8 kB to a pole
and 32 kB between substations. This is not fair to TCP on a shared link. The network is assumed to be the utility's.

The first version was slow, and I had expected the inflated round trip to be why. A trace showed about half of all
packets counted as lost on a link that loses 1%: jitter shuffles a burst, and QUIC calls a packet lost when three pass it.

| loss is declared after | 200 kB to a pole | 2 MB between substations | 200 kB to a pole, harsh |
| --- | --- | --- | --- |
| 3 packets, or 1.125 round trips (default) | 1.8 s | 14.8 s | 27.9 s |
| 1.125 round trips | 0.6 s | 2.0 to 2.4 s | 31.1 s |
| **1.5 round trips** | **0.55 s** | **1.7 s** | **17.3 s** |
| the same, starting from 64 kB | 0.57 s | 1.9 s | 16 to 18 s |

During those transfers the slowest frame took 30 ms on standard links, and 372 ms on harsh ones (200 without a
transfer). Harsh links could carry 200 kB in 6.3 s, so there is room left there.

## Dialling

Either end dials when it has something to send. The newest connection is the one sent on, so a restarted peer is
believed at once. The one before stays until it idles out, since after simultaneous dials the peer may be using it. The
end with the higher id follows the other, so both settle on one and nothing is closed under anybody. [That had a flaw](late-dial.md).

| after | frames flow, or all are connected, in |
| --- | --- |
| a cut of 5 or 25 s | the next frame: the connection is still there |
| a cut of 120 s, four peers | 0.9 s median, 1.6 s worst of 200 |
| a lost first packet | 300 ms more |
| a root of 49 restarts and says nothing | 0.34 s |
| nine peers dial a pole on mesh radio at once | 20 s median, 29 s worst of 100 |

Three things failed in the tests first:

- **Mesh radio never connected.** A first packet is padded to 1,200 bytes, and nine peers each sending one every 1.2 s is
  more than 50 kbit/s. Now a peer that has never answered, or that was slow when it did, is dialled less and less often,
  down to once in 5 s.
- **The root's restart took 0.72 to 0.93 s.** I had cut quinn's limit of one stateless reset in 20 ms to one in 0.1 ms,
  and thought that plenty. Frames from 49 children come within 10 ms, and each that drew no reset waited a tick. There is
  no limit now; a reset is shorter than the packet that draws it.
- **A long piece of junk drew a reset too long for the MTU.** Packets over 1,232 bytes are now ignored.

## CPU

The median controller took 1.2% of a core, against a target of 1%. `strace -c` showed one `epoll_wait` and one read for
each of about 130 wake-ups a second, nearly all for readings. In `perf`, half the time was the kernel's, mostly switching
tasks, and no function of ours had over 3%. So the only large saving is to wake less. After a turn that found only
readings, the thread waits on the UDP socket alone for `gather_ms`.

Lakeshore at 60 controllers, the `healthy` scenario of `benches/scenarios`, 248 episodes, with traces on. The three runs
of a round ran side by side. **The machine was shared and very busy** (load 110 to 200 on 32 cores), and the second
round is void for its times, as the plant was over 100 ms late.

| `gather_ms` | % of a core, round 1 | round 2 | reaction p50 / p99 / max, round 1 |
| --- | --- | --- | --- |
| 0 | 1.16 | 1.24 | 52 / 72 / 78 ms |
| 10 | 1.19 | | 54 / 68 / 72 |
| 15 | | 1.12 | |
| **20** | **0.78** | **0.86** | 56 / 82 / 94 |

I expected 10 to help, and it does not: readings already come about 8 ms apart. 20 is the default because it alone met
both targets. It spends reaction time to do so, and should be measured again on a quiet machine with 1,000 processes.

The median controller is 11 MB resident. In one that I looked at, 9.3 MB was mapped files, which processes share, and
1.1 MB its own. `poletop init` for 1,000 controllers takes 0.5 s.
