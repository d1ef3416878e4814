# Control leaves QUIC for Noise sessions

Frames used to travel in QUIC datagrams. To keep QUIC's acknowledgements off the wire, the daemon ran its timers late
([transport.md](transport.md)). That worked only while frames flowed both ways more often than every 500 ms. A calm edge now sends
less often than that, so each frame would again draw an acknowledgement, which doubled the packets when it was measured. There are
also about 40,000 sessions at full size now that gateways have them, and QUIC pads each call to 1,200 bytes.

So control has its own small session layer, `Links`, in which nothing is acknowledged. The daemon secures it with the Noise
protocol, from the `snow` crate. QUIC stays for long messages, on the same socket. It is dialled when there is one to send, and ends
after 30 s of idleness. The first byte of a packet tells the two apart, so QUIC's greasing of that bit is off.

## Why IX

WireGuard's pattern, IK, needs the callee's key beforehand, which would put a key in every contact of every slice. XX hides
identities, and takes three messages. IX takes two, and each side learns the other's key as it goes. Its price is that the caller's
certificate travels in the clear. Neither of the others was built, and nor was DTLS.

The certificates are Ed25519, and Noise wants X25519. So each side sends a signature of its Noise key, with its certificate, as
libp2p does. That signature is made once, at the start.

## Costs

`cargo test -p poletop-edge --test transport -- --nocapture` prints these. The links are modelled. The times are the fastest of 20
rounds, in a test build on a busy machine (a load of 40 on 32 cores). QUIC's figures are from [transport.md](transport.md).

| | QUIC datagrams | Noise sessions |
| --- | --- | --- |
| Packets for 1,000 frames, 200 or 400 ms apart | 1,000 | 1,000 |
| Bytes beyond each frame, with IPv4 and UDP | 59 to 61 | 61, of which 9 date the frame |
| The first packet of a call | 1,200 bytes | 456 bytes, and 491 in reply |
| Frames flow after a partition of 120 s | 0.9 s (median) | 0.13 s |
| 49 children find a root that has restarted | 0.34 s | 0.14 s |
| Nine peers call a pole on mesh radio | 20 s (median of 100) | 3.8 s (one run) |
| A handshake, both ends together | not measured | 0.54 ms, of which the callee 0.25 |
| Sealing and opening 70 bytes | not measured | 0.5 µs |

40,000 handshakes are therefore 22 s of one core, spread over every board. A plant that holds all the gateways pays about half.
A handshake first took 0.66 ms. `snow` builds its curve without the precomputed tables, and turning those on saved a fifth.

The layer is not smaller. The daemon lost 73 lines of QUIC's datagrams and timers, and 416 of device links. It gained 136 for Noise,
and `Links` has about 950.

`poletop-edge`, with both daemons and all the drivers, is **6.7 MB** stripped on x86-64. The one binary that poles ran before was
24.9 MB, unstripped. `poletop init` makes Lakeshore's 11,520 gateway folders in 3.3 s, and goes over them again in 0.6 s.

Release poles under `poletop run`, on Lakeshore grids with standard links everywhere, read from `/proc` over 8 s:

| Packets a second, in and out together | % of a core | Resident |
| --- | --- | --- |
| 20 to 59 (24 controllers) | 0.1 to 0.4 | 7.0 to 7.6 MB |
| 310 (60 controllers) | 1.0 | 7.0 MB |
| 5,200 (the same run) | 14 | 8.7 MB |

The second run was void, since its debug plant fell seconds behind on a busy machine, and the poles' traffic was a storm. It is here
only to show the cost of a packet, which is about 30 µs of CPU.

## What went wrong

- **A forged reply could have ended a call.** `snow` restores its state after a message that fails to decrypt, and I took that to be
  enough. But anyone who sees a call can make a reply that Noise accepts. Only the certificate inside gives it away, and by then
  the state has moved on. So a call keeps its ephemeral key, and makes its state again for each reply.
- **Four bytes drew 491.** A repeated call was recognised by its index alone, and was sent the stored reply. Someone who had recorded
  one call could aim that at any address. Now the whole call must be the same.
- **An idle connection can end at one side just as the other sends.** The reset that comes back used to lose the message. Now
  whatever was unacknowledged goes again on a new connection.

## Limits

- No caller proves its address before its certificate is checked, as WireGuard's cookies make it do. A flood of 1,000 calls a
  second keeps new sessions out, and costs a quarter of a core here. On a board it would cost all of one.
- The first long message to a peer waits a round trip for QUIC's handshake. If that peer cannot be reached, it is dropped.

## Do the tests of gateways catch anything?

Three faults were planted by hand, and `cargo test --test sunspec` was run. Leases of twice the length failed both tests of the
promises. A boot record believed without its tag crashed the gateway in the test of the thief. Accepting a pole's seal failed the
test of junk outputs, but **not** that of the thief's fail-safe, which looked only after the revocation. It now looks before it too,
and fails.
