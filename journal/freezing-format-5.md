# Format 6, and a frozen replay of 0.6.0's log

## The problem

The fixes after 0.6.0 changed what the keepers store. A stop now has a new kind of `Reach`, and 0.6.0 takes a step that it cannot decode for a `Mark`, so on today's log it would have skipped the stop in silence.
The replay changed too: which devices are unclaimed, which states a deploy drops, which deletes are forgotten, and which deploys are kept. It was found by reading the diff, since no test fails when only a meaning changes.

## Options

| | why not, or why |
| --- | --- |
| Stay at format 5 | 0.6.0 would open today's store, and lose its stops. |
| A new table and checksum, with today's types and replay for the old log | Every value of format 5 still decodes, so this looked sound at first. It is not. Today a device that is let go or released is *unclaimed* even if it has no rows, until a `Grant` names it. The grants of 0.6.0 do not name such a device, so it would stay unclaimed while its new gateway wrote to it, and its next move would take no hold. |
| A frozen replay that encodes its ledger again, for today's types to decode | It needs no function of upgrade, but the compiler would not notice the next change of a type. |
| A second copy of all of format 4's code | The history, facts, grid models, schedules and roll call are the same in both. |
| **A frozen replay that shares those with format 4** | Chosen. The ledger is generic over the four parts that differ. |

Format 4 is now read as format 5 inside the frozen crate, and `upgrade.rs` only converts types. Two things depend on what the programs declare together: the drops of `kept` states, and which facts switch feeders. The keeper passes in a function that links them.

The lineage is kept, where format 4's is forgotten. The assignments' format has not changed, so gateways can run those that they have, and only a slice that compiles differently needs a new revision.

## How the copy was checked

The 332 simulated tests of 0.6.0's keepers were made to dump their disks, each with the ledger that 0.6.0 made of it. On all **29,672 disks** today's migration gave that ledger byte for byte, but for the roster and the instalments, which are not migrated.
They have all 21 kinds of edit, all 5 of an override's step, and 17 of the 18 kinds of step. `Roster` is in none, and is skipped. Disks of over 400 kB were left out. The 21 smallest that cover the rest are kept, in `keeper/tests/earlier.rs`.

## The other stores

| | |
| --- | --- |
| A controller's `slices/` | Their format is now 8, since 0.6.0 would take a stored stop for damage. Each release sets the other's aside, so an upgraded controller runs nothing until a keeper has sent it its slices. The gateways are stopped then anyway. |
| `records/` and `clients.sqlite` | They are new, and 0.6.0 never opens them. |
| A gateway's state | Format 6 adds a last field. Format 5 is read with today's types and that field empty, which a stored file tests. It has no frozen reader, so the next change to `Saved` must add one. |
| `equipment.toml` | It has a new optional table, `leases`. 0.6.0 would drop that, but its gateway does not start beside a state of format 6. |
| A backup | Without `operators_unix_s` its age goes by the keepers' calendar, as before. 0.6.0 refuses today's, by the checksum of its ledger. |

## What it cost

About 1,000 lines in the frozen crate. Going back to 0.6.0 means restoring a backup that it made.
