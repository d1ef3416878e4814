# Fuzzing the remaining decoders

`scripts/fuzz TARGET SECONDS`, on one core of a busy machine. No target panicked, but these runs are short.

| target | what it feeds | seconds | inputs |
| --- | --- | --- | --- |
| `controller` | packets, bulk and inspection messages: whole, behind a true tag, and as damage to real ones | 690 | 72,000 |
| `slice` | a slice's envelope, body and circuits, which it then runs | 120 | 807,000 |
| `signature` | signatures with their certificates | 60 | 118,000 |
| `files` | scenarios, `node.toml`, profiles, credentials, traces, totals | 120 | 27,000 |

`controller` runs five controllers for each input, so it is slow. After seven minutes libFuzzer had not tried an input of more than
about 20 bytes; the script now turns its length control off.

Reading the engine showed that a wrong index in a circuit would stop every host of its site, and at each start once stored. So
`engine::is_sound` was written before circuits were fuzzed. A controller counts a slice that fails it, and goes on with the old one.
It cannot tell that a cycle is endless, and decoding does not bound a formula's depth. Both need a keeper's seal.

## Ten minutes of every target

Each ran for 600 s on a share of a core, and none found a fault in the product. Two targets were themselves wrong: `program`'s
oracle did not know of sweeps, and `control_room` sent a message longer than a frame allows. `requests` (the keepers' API)
and `control_room` are new. The three that run whole nodes tried few inputs, so they show little.

| target | inputs | target | inputs |
| --- | --- | --- | --- |
| `signature` | 1,500,263 | `slice` | 192,874 |
| `assignment` | 1,409,583 | `files` | 128,817 |
| `messages` | 1,209,851 | `program` | 44,920 |
| `edge` | 544,315 | `requests` | 13,077 |
| `rows` | 437,829 | `keeper` | 5,376 |
| `control_room` | 429,647 | `datagrams` | 3,080 |
| `grid` | 381,021 | | |

## Again, with the later formats

`disks` is new: a gateway's state file in each of its forms, from which a gateway is then started, and the historian's log of alarms. The others now also reach the keepers' disks behind their
checksums, gateways' words of their commands, deflated reports and replies, the historian's pages, register maps, and both messages of a Noise handshake.
`assignment` had stopped working when the state file grew, and was mended. CI does not run the targets, so that can happen again.

Each ran for 600 s on a share of a core, with libFuzzer's 2 GB of memory, and 60 s for an input since the machine was busy. None found a fault in the product.
`keeper`, `requests`, `datagrams`, `slice`, `control_room` and `assignment` ran on about 66e102d0, and the rest on code from half an hour before it.

| target | inputs | target | inputs |
| --- | --- | --- | --- |
| `assignment` | 4,309,681 | `grid` | 434,078 |
| `messages` | 1,774,918 | `files` | 223,716 |
| `rows` | 1,562,747 | `program` | 182,538 |
| `control_room` | 1,407,221 | `signature` | 148,724 |
| `edge` | 1,180,370 | `requests` | 17,721 |
| `slice` | 887,079 | `keeper` | 17,406 |
| `disks` | 718,888 | `datagrams` | 8,138 |

Not fuzzed: a record's folder; the revocations of operators at the end of a slice; the keepers' replies as a client reads them; and the decoders of other projects (TLS, QUIC, HTTP, redb, Parquet, tokio-modbus).
What equipment answers is covered only by the drivers' own test with random bytes.
