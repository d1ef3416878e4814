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

