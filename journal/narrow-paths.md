# Paths that carry only 576 bytes

## The problem

Datagrams were up to 1,200 bytes, and QUIC's handshake needs that many. A tester (a model) dropped longer packets with nftables, as a tunnel does that sends no ICMP. With 1,000 bytes at the gateways no inverter was ever controlled,
and the report showed no fail-safe, since it counted only from a device's first write. With 1,200 between controllers there was no leader.

## The rule

`link/paths.rs` lies under sessions, handshakes and QUIC. All of those repeat what goes unanswered. So when a long datagram follows another to the same place by 100 ms or more, nine bytes ask whether the earlier arrived, twice a second at most.
Only a *no* is sent back. After two in a row the last datagram is sent again in pieces of at most 548 bytes, and so are all later ones, until a padded probe gets through.

An ordinary link pays nothing for one burst, such as an assignment, and 37 bytes twice a second while long datagrams keep flowing. That is under 1% of a stream of 20 a second, also at a loss of 20%.

The operators' API is TCP. After a call has gone unanswered, the client asks for segments of 536 bytes, which holds both ways. Each command thus loses 3 s on such a path. Enrolment is by files.

## Options

These were not built.

| option | why not |
| --- | --- |
| No datagram over 548 bytes | Every link would pay three headers, and three chances of loss, for each long one. QUIC would still need cutting. |
| A smaller size in each protocol | Handshakes, fragments, packed messages and QUIC would each need their own sign of loss, and short messages that share a datagram have none. |
| Acknowledge long datagrams, and cut on a timeout | A full queue looks the same, so an overloaded link would be sent more. A question waits in the same queue, and needs no timer or round trip. |

## What each step gained

Real processes: 12 controllers and 456 inverters on cellular links, with a deploy at second 10. In *late* runs the MTU falls to 576 at second 0. Each is one run on a busy machine. With no limit the start took 4.1 s and the deploy 1.2 s.

| step | start at 576 on all links, s | late at gateways: deploy, s; fail-safe, inverter-s | late on all links: the same | first QUIC message in a model, s |
| --- | --- | --- | --- | --- |
| Two *no*s, and then pieces | 7.2 | 4.5; 3.6 | 5.8; 68 | 2.5 |
| An old datagram's question does not put the next off, and a reply to pieces goes in pieces | 6.1 | 3.9; 0 | 3.6; 0 | 1.0 |
| The last datagram is sent again at once | 5.5 | 2.3; 0 | 3.6; 0 | 0.6 |

The last figure for all links is from a run that was void, since its plant lagged by 27 ms. So was its repeat, with 3.8 s and no fail-safe. With a limit of 1,000 at the gateways, or 1,200 on all links, the first step had no fail-safe.

## What failed

- **At first a question named one datagram, and nothing else counted.** At a loss of 30% two in a row were often lost by chance, and pieces then made the loss far worse. An existing test sent 1,612 datagrams where 857 were allowed. Now any arrival since that was as long counts too.
- **A question went right behind its datagram,** and so took a piece's place in a full queue. It now goes after the burst.
- **A dead peer was asked twice a second,** which doubled the packets of QUIC's dials. So a silent place was asked less and less often. But sessions may flow one way, as mirrors do, and one draw in ten then found a path that had narrowed only after 8 s. Only QUIC now backs off.

## What is left

- A path that narrows under a stream of long datagrams loses them for about a second. If those are a gateway's frames under a 2 s lease, that may cost a fail-safe. No test has frames that long.
- A piece that is lost loses its whole datagram.
- The simulator cuts QUIC's packets from the start, so only the daemon's tests and real processes show how QUIC finds a path out. The search draws no MTU, but its first 24 seeds keep every promise with 576 on all links.
- A browser that reaches the console, and SCADA masters, depend on their own TCP.
