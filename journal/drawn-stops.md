# A check of stops, tags and "confirmed" that draws its own cases

Release 0.6.0 passed every check while its stop and its tags failed in twenty ways. A story for each would leave the next as hidden. So a tester (a model) who wrote none of the code wrote [`drawn/stops`](../testbed/checks/drawn/README.md).

## How it judges

A deadline would fail on a slow machine, so the judge has none but two minutes for a grid that is well again. A bound is owed from when some tool has confirmed it. From then on a device may hold only what that bound and the later ones allow, after some prefix of the changes that have been sent. That one rule covers a stop that lets go, and a lift that overtakes a tag.

A first idea was to date each bound by the last lull. But a device that is at 0 throughout a lift and a second stop shows nothing of which it has had.

No trouble of the equipment moves its value: it only freezes or delays it. So the judge needs no excuse for a device that disobeys.

## Wrong guesses

- That a gateway writes a new revision when a deploy changes only a `stop`, or while a stop holds it. It need not, so the check gives each bus an output that spells the `stop` values out.
- That a stop's bounds are those of when it was given. A later deploy may narrow them, and one seed was blamed for that.
- `--timeout 5s` is no longer than a count of confirmations, so every count that had to wait was lost. It uses 7 s.

## The seeds

| build | seeds | outcome |
| --- | --- | --- |
| `d9c0dde5` | 1 to 24, of 30 steps | 12 broke. In 15 an override started a battery under a stop. In 6 a deploy closed a contactor under one. In 15 and 16 `put --wait` confirmed a tag at an unplugged or a slow inverter. These three are those that `run` plays. |
| `8b1e12f9` | About 100, while the check was being written | They found [a bus's tag](bugs/a-buses-tag-is-confirmed-while-an-unclaimed-inverter-runs.md) and [an inverter on the move](bugs/a-lift-starts-a-tagged-inverter-that-is-on-the-move.md). |
| | 1 to 24, of 30 steps; and 104 from 5001, of 40 | All kept. |
| | 69 from 2001 and 2101, of 60 steps, `--rough` | All kept. Three more were void, as the disk was full. |
| | 48 from 6001, of 40 steps, `--known` | 4 broke, each by the bus's tag. |
| | 16 from 3001, with `--timeout 1s` and keepers that pause amid commands | All kept. This tried the check's own handling of unknown outcomes. |

The seeds that were kept leave out the draws that the README lists. Asking what the judge may demand found three more bugs, which no seed has: [a reversion value](bugs/a-stop-is-confirmed-at-an-inverter-that-keeps-its-reversion-value.md), [a home's default control](bugs/a-tag-is-confirmed-at-a-curtailed-home-that-has-not-polled.md) and [a covered row](bugs/an-at-least-overrules-a-covered-row-unasked.md).
The first two have one shape: "seen" looks at the value that a device holds, and not at the one that it will revert to.
