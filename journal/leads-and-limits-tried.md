# Leads and limits that were tried

Two testers (models) who wrote none of the code tried these on real processes of `d05bacee`. Each bug that they showed has [its own entry](bugs/README.md).
The small things that still show have no script, and are not fixed.

## Leads about the operator's tools

- K109: a gateway and a pole paused 6 times for 1 to 17 s, 9 more pauses in K112's run, and more in random runs. No node ended by itself. Not reproduced.
- K111: 2,200 latched inverters moved in one deploy, once with keepers stopped 90 ms of each 100 and once without. Leader kept, done in 7 s and 5 s, every latch kept. Not reproduced (2 gateways only).
- K112: `for 2 s`, 0 to 1 s after a pause of 12 s of the sensor's gateway, another gateway or the hosts; 9 trials. True after 2.05 to 2.23 s. Not reproduced. Long links becoming quick: not tried (the kernel has no netem).
- K116: **still shows**, after 1 of 6 pauses of a gateway: `lapse` 1.0 at version 11, then `failsafe` 1.0 at version 12 with `new: true`.
- K125: none in 45 s of steady control. Amid changes and restarts on loopback, gateways and controllers do log "the links are too slow", e.g. 0.6 s after a `rotate retire`. Not traced.
- A pilot: a stop with no leader dated by the next leader: fixed.
- A pilot: an override's "since" after a restore: **still shows** after a loss of all keepers, even if the backup has the override. The field's copy is adopted first, and `add` keeps its date (keeper/src/ledger/overrides.rs:64).
- A pilot: `--at-most -5`: still saved with no question, and `watch` shows -5. The client echoed it; a register that clamps was not tried.
- A pilot: `grid put rated_kw=5000`: still no question, as the manual now says. Its `--help` for `--yes` still speaks of a large effect.
- A pilot: `delete` of no row: now warns.
- A pilot: a removed inverter's blank feeder: fixed. `why --at` just after its removal says "there is no device", and "a gap" once it is back.
- A pilot: times in UTC: fixed for `why --at`, `alarms` and `schedule --of`. `history` prints UTC. `schedule --of i0 --zone Asia/Tokyo` is **still accepted and ignored**.
- A pilot: `poletop_feeder_missing_readings` and "could not be had" count customers with no optional envelope: **both still show** (7 on a healthy grid of 8).
- A pilot: tutorial's wording, units, empty `expect`, demo, packages, console, SCADA masters, report across midnight: not tried.
- The search: 79002246 (a device removed and put back): random runs did so amid restarts; it always came back, with its latch. A late lapse of 0.3 s was not looked for.
- The search: old disks against overrides, and harsh links: not tried. An override that restarted controllers lack led to a bug.

Small, seen once or twice, no script (rank 3):
- `--based-on N` ignores any `grid put` since N, for `deploy --grid --yes` (a warning after the save) and for `grid put` itself (keeper/src/job/decide.rs:45).
- `rotate retire anm --operator`, a slip for ann, is "Saved" with no warning. `revoke --operator` warns.
- `why` of a held device never says that it is held. Of its state it says "its gateway is cut off, or the links are too slow".
- After a quick deploy, rollback and restore, with the historian up, `report` listed 2 customers that no grid model ever had (their equipment was on a socket).
- A keeper from before a restore that gets a seat again raises "the others began again without its log", which stands until it restarts.
- `status` and `--version` give "0.1.0" for both a79917ef and this build, when built outside a repository.

## Leads about clients

- `--json` passes U+009B and U+202E raw: no longer, in `overrides`, `history` and `status`.
- The SCADA stop is refused if 64 commands wait: by reading it now has its own queue. Not run.

## Limits (keepers capped at 4 GB in the API, SCADA and socket runs, and the outstation at 1 GB; no cap in the driver and console runs)

- API, request id of 0, 64, 65 bytes: 400, 200, 400. Odd ids are found at a second keeper. One id for two changes: 422.
- API, a change of 16,000 and 17,000 bytes: saved, refused. `for_s` 2^32-1 and 2^32: saved, 400. Just under 10^12, and 10^12: saved, refused.
- API, 63, 64, 70 and 300 waiting changes: at most 65 taken, the rest 503 and absent from the history. The same operator's stop and lift are saved meanwhile.
- API, URL of 60,000 and 70,000 bytes: answered, 414. 16 other odd queries: nothing died.
- API, `GET /v1/schedules/x/y?from=-1` of no such schedule: 200 with no rows. Small, not filed.
- API, an override signed with `"on":[]`: 403. docs/api.md does not list `on` among the fields that are left out. Small, not filed.
- SCADA, 2,712 points with long, quoted, non-ASCII keys (so several questions a relation): all 904 measurements right, but for an id of `_`, which is invalid.
- SCADA, a command at and beyond its range, 1e-6 and 1e-7, NaN, inf: right.
- DNP3, operate 29 and 31 s after select: 0, 1. 64, 66 and 290 controls at once: beyond about 64 status 18, and each status matches the facts.
- DNP3, about 14,000 events for an absent master: overflow flagged, last values right.
- DNP3 over TLS 1.2 and 1.3: a good certificate is served; an expired one, a stranger's, none, and an unlisted address are refused.
- Modbus, 1,000, 1,023, 1,024 and 1,030 unanswered: all answered, but the last is closed.
- IEC 104, 34,000 frames, past the wrap of their numbers: right.
- Socket, values just under and at 10^12, text, null, future and 2.1 s old readings, older readings after newer: right.
- SunSpec, answers in 360 and 390 ms: controlled, TOO SLOW. Measures each 1.28, 1.4, 1.6 s: controlled, controlled, TOO SLOW.
- SunSpec, either side of 0.7 pu, 1.5 pu and twice its power: right.
- Console, a draft just under and over 1 MiB: saved as shadow, refused. 3 MiB: only "413 Payload Too Large".
- Console, the link's 15 minutes: void, since the script started no keepers and got no link. The 12 hours were not tried.
- Not rerun, since stories have them: 4 MiB line, 256 clients, 1,024 inputs, 32 connections, 64 MiB request, and the limits of schedules and plans.

## Faults and odd devices

- 13 runs of 200 s, three protocols, with keepers, poles, links and the outstation killed, paused or cut: no confirmed command lost, no refused one saved, none twice or out of order, no old value read. The first three showed a bug.
- 24 serial units, 2 runs of 150 s, with lost, late, split, repeated, noisy and echoed frames: no wrong reading, no write out of order.
- 54 SunSpec inverters with odd timers: a bug.
- Inverters that ignore the stop while their readings are withheld: a bug. Frozen registers: rightly contradicted.
- Keyed against whole `/v1/rows`, 30 views, 558 questions: the same, but for a key that is no feeder.
- A dropped output at a dead gateway: a bug. A scanned number over a crew's row: a bug. A `hold` switch that moves: a bug.
- A `[[command]]` whose `column` is in its fact's key: each value adds a row, and all are confirmed. Seen once, not filed.
- Console: odd ids and headers, old shadow, rollback, 130 overrides, hidden tab (simulated), paused keepers, alarms with no keeper: right. Four bugs.
- Rotating keys under a running outstation: it carries on, and lifts its earlier stop.
- After all keepers lost their disks the alarm said "controllers have seen revision 1", though revision 8 was a deploy. Seen once, not followed.
