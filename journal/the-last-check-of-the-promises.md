# The last check of the promises

A record. Two testers (models) who wrote none of the code ran [the outside check](outside-check.md): one before the last fixes, and one after. Every run is here, the broken and void ones too.
Rows are those of [the listed promises](../testbed/checks/outside/promises.md). Runs had 30 controllers and standard links unless a row says otherwise, and "+" is `--dispatch`.

## Before the fixes: 9f92d875

The first nine runs were of the debug build. The rest were of the release build, with a copy of the check that gave each start of a node a boot clock of its own, and had the episodes marked *.
Builds shared the cores, so all but the first run had a raised priority.

| schedule | seed | broke | cause |
| --- | --- | --- | --- |
| slow | 962 | P12, 47 cases, up to 0.11 s | The known issue of `slow_gateways` |
| queues | 968 | P19, 52 cases, 0.4 s | The leader's link clogged just after a save. Its area had that only from the next leader, at the plan's deadline. `promises.md` allows it. |
| absent | 972 | none | |
| network | 958 | none | |
| known | 966 | P10, 17 cases; P1 and P15, 20 each | [An empty disk cannot find its hosts](bugs/an-empty-disk-cannot-find-its-hosts.md); old disks after a move, which cannot be cured |
| wild | 970 | none | |
| timers | 967 | P37, 42 cases, 0.24 s | [A new site is hurried](bugs/a-new-site-is-hurried-by-anothers-change.md) |
| halves | 2010 | none | |
| chaos + | 2001 | P86, 33 cases: a lift took 5.9 s | A stream of schedules held lifts back. The cores were busy too. |
| lifts_amid_saves* + | 2014 | Void; P86 (8.7 s), P10 (0.31 s) | Saturated cores, and probably the same |
| wild + | 2002 | P1 (6.4 s), P83, P86: two inverters | Each was being moved from a full disk. Saturated cores; P1 was not traced. |
| halves amid saves*, leader_dies_at_a_save* | 2012 | P5 (1.39 s), P19 | Saturated cores; not traced |
| crashes + | 2005 | none | |
| amnesia +, direct | 2004 | P85, 4 cases | [An old disk brings a lifted override back](bugs/an-old-disk-brings-a-lifted-override-back.md) |
| outages + | 2007 | none | |
| shapes + | 2003 | none | |
| grid + | 2006 | none | |
| keepers +, direct | 2008 | none | |
| basic | 960 | none | |
| three +, direct | 2009 | none | |
| overload, direct, 64 controllers (the project's own check) | 961 | none | |

Ten cases of `bad-luck` were kept. `storm_areas_moves` reported one duplicate in 38,484 writes, which came 3 ms after its lease had ended, and so was right.

## After them

These are debug builds, and the code changed meanwhile; 3c171e06 was the last. Each run had three cores, which builds and searches shared, at no raised priority. In the runs that broke, they were 45 to 98% busy in the median second.

| build | schedule | seed | broke | cause |
| --- | --- | --- | --- | --- |
| 28509e9c | chaos + | 2001 | none | |
| 28509e9c | amnesia +, direct | 2004 | none | |
| 28509e9c | upgraded, from a79917ef | 3002 | P4, 1 case; P64, 70 | Both in a79917ef, before the upgrade. It does not know the `value` that the check's equipment now sends. |
| 77cd87ab | queues | 968 | none | |
| 77cd87ab | known | 966 | P10, 17; P1, 18; P15, 20 | As before: a known issue, and a limit |
| 77cd87ab | timers | 967 | P37, 19 cases, 0.18 s | By its timing, what is left of the hurried site. Now a known issue. |
| 97088f87 | returns + | 3004 | none | |
| 97088f87 | slow | 962 | P12, 268 cases | The known issue, with five times the cases. Whether the load or a fix added those is not known. |
| d9db07aa | mixed + | 3006 | none | |
| d9db07aa | keys + | 3005 | none | |
| d9db07aa | timers | 967 | none | Its bug still shows in a story. |
| d9db07aa | upgraded +, from a79917ef | 3003 | P64, 71; P89, 1 case, 0.59 s | P64 as above. P89: see the retired keys, below. |
| d9db07aa | amnesia +, direct | 2004 | none | |
| d9db07aa | chaos + | 2001 | none | |
| d9db07aa | slow | 962 | P12, 236 cases | As above |
| d9db07aa | wild + | 2002 | P85, 6; P86, 2: one inverter | The judge, it seems. An override on its bus raced the deploy that moved it, and reached it first. `overrides.md` says that it stays covered. |
| 3c171e06 | boards_enrol, five times + | 3015 | Void | The record's path was too long for a socket. |
| 3c171e06 | the same, with a shorter path | 3015 | P86, 213; P89, 21 | New: the retired keys, below |
| 3c171e06 | queues | 968 | P19, 2 cases, 0.04 s | In `one_queueing_substation`. Not traced. |
| 3c171e06 | known | 966 | P10, 17; P1 and P15, 20 each | As before |
| 3c171e06 | crashes + | 3012 | P86, 13 cases | Lifts were late amid restarts. The one that was read took 12 s, while poles had full disks. Not traced. |
| 3c171e06 | amnesia +, direct | 2004 | P85, 5 cases | In the case that was read, a gateway with an old disk kept its own fail-safe under a lifted `--at-most` for 0.2 s after its permit. That is [what was left](bugs/an-old-disk-brings-a-lifted-override-back.md). |
| 3c171e06 | boards_enrol, four times + | 3015 | P86, 78; P89, 22 | The retired keys |
| before the fixes | boards_enrol, four times + | 3015 | P86, 36 | The retired keys, with no fail-safe |

On d9db07aa `bad-luck` kept `restore_lost_on`, `restore_run_off`, `restore_moves_once`, `override_rotated_on` and `override_unsaved`.

**The retired keys.** Nothing fails. Three keys are retired one after another, each of which plans the grid again, while operators save facts, schedules and overrides. The lifts that were read took 5.2 to 12 s.
Outputs under a schedule failed safe for up to 4.6 s, which looks like [the schedule after a fact](bugs/schedule-after-a-fact-lapses-healthy-leases.md) with no dead pole. The late lifts are older than the fixes. The fail-safes showed in both runs after them, and not in the one before, so they are probably a regression. Neither is traced or fixed.

## The scripts of earlier bugs, on d9db07aa

These are the finders' own, which the project does not keep.

| bugs of | pass | the rest |
| --- | --- | --- |
| a79917ef | 122 of 124 | `living_gateway_given_up_after_one_lost_call` shows, and is a known issue. `the_stop_waits_behind_overrides_that_are_sealed_afresh` never saw its lift, and in a second play the stop took 8.5 s. A dozen jobs shared its three cores, and the code before the fixes never saw the lift either. It needs idle cores. |
| ca7f9eb1 | 24 of 24 | |
| 88f3375 | 86 of 90 | Three are void for want of CPU: the burst of deploys, the busy controller, and the facts that no keeper can compile. `scada_confirms_an_off_that_it_does_not_save` is void because a toggle now refuses to delete an operator's row. |

Four of those that pass were void at first, for want of Prometheus or OpenDSSDirect.py.

## Reading the last fixes

| tried | result |
| --- | --- |
| An override with both bounds, at hosts that restart | [A regression](bugs/restarted-hosts-keep-an-override-from-a-gateway.md). On 3c171e06 it passes, with no leader and in 8 turns with one. A plain `--at-least` is still missed with no leader. |
| An old disk that has a lifted override with both bounds | On 3c171e06 it and its neighbour wrote 8 kW where the rules gave 2, until the leader answered. That is the price of the fix above. |
| An inverter that refuses the stop with exception 4 | [A regression](bugs/stop-raises-an-inverter-that-refuses-zero-as-a-failure.md). On 3c171e06 it passes. |
| A feeder that moves to new hosts | [Still hurried](bugs/a-new-site-is-hurried-by-anothers-change.md) |
| A clean stop's last copy, after a keeper or a pole has died, or with its first packets lost | Held in 6 plays |

Not run after the fixes: the other schedules, more than 30 controllers, and the release build.
