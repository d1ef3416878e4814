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

Not fuzzed: redb's file, a record's folder, the API's JSON, and what QUIC and TLS read.
