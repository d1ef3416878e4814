# A slow gateway came and went, and each time the others' leases ran out

A tester (a model) who wrote none of the code found it with the outside check: row F10 of the list of a79917ef.

**How it showed.** Two gateways' links took 0.5 to 0.9 s each way. Outputs of other feeders, which read their `optional` inputs, failed safe for up to 0.8 s.

**Cause.** From a round trip of 0.8 s, a gateway kept only one note in flight. Its frames then grew too old before the next came, though each was young enough on arrival. So it was given up and taken back once a second.
Each return gave the whole scope leases that were nearly over, and a new plan never had the same gateways as the old.

**Fix.** Such a gateway is either kept or left out. Up to a round trip of 1.6 s it goes on sending often enough to be kept. Beyond that, a note that took 800 ms does not bring back a gateway that has been called in vain.

| simulated draws with a bystander in fail-safe, of 12 | 650 ms each way | 900 ms |
| --- | --- | --- |
| before | 11 | 12 |
| slow notes are ignored only once it has been given up | 0 | 2 |
| **they are ignored once it is silent** | 0 | 1 |

There were none at 250, 400, 500, 1,300 or 3,000 ms. Ignoring every slow note was not tried, since a host's own queue would then drop frames that it can still use.

**Test.** `gateways_whose_links_are_slow_amid_saves_cost_other_feeders_no_failsafe`.

**Cost.** A link with a round trip of 0.8 to 1.6 s carries up to four times as many notes. A required reading behind a slower one now keeps its outputs in fail-safe, where they used to come and go.
