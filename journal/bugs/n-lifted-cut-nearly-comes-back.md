# A cut that one host has lifted is made again by another

**Open.** An over-voltage ends, and an inverter is released. It is then cut again on the voltage from before, and released again. The outside check saw that in 48 of 3,882 releases, in a run with flickering relays.

Four cases were traced in the equipment's log. Each was under one revision, and between two hosts of the site:

| released by | cut again by, and ms later | stood for, ms |
| --- | --- | --- |
| `p7` | `p12`, 11 | 20 |
| `p10` | `s0b`, 45 | 396 |
| `p10` | `p15`, 0 | 68 |
| `p8` | `p13`, 24 | 146 |

**Likely cause.** Hosts' answers are compared by one sum of news. A host that lacks the voltage's news ties or wins if it has heard any other first. The records do not have the counts, so that is by reading.
The second cut differs a little from the first, since the inverter's power has moved, and so the rule against returns lets it by. Each value is right for some cut of fresh readings.

**Left to try.** [Between plans](../activation.md#a-value-that-nearly-came-back), an output puts off a value that would undo over half of its last change on readings that may be older. The same could hold between routes, with no new field.
But a true cut that closely follows a release would then wait for younger readings, and noise would often ask the whole scope for those. It needs measuring on `churn` and `two-teams`, and was not built.

**Test.** `known_issue_a_cut_that_one_host_has_lifted_is_not_made_again_by_another_on_older_readings`.
