# Two losses that the keepers cannot see

The manual has always stated both. No design can cure either.

**Most of the keepers' disks are put back from copies.** Take two runs. In one, the power fails just as the copies are made. In the other a change is saved, the few controllers and gateways that have it go dark, and the copies are put back.
Every node in reach then has the same bytes in both. Keepers that will not go on in the second run will not go on after a power cut either, for as long as one pole is dark. So the loss can be found only when a node that has the change is heard.

**Going back a release.** The earlier build is given, and reads only its own log. To have later changes in force there, today's keepers would have to write that log too. But it has no form for a schedule, an override, a key's floor or a covered row.
To leave those out of a log that looks whole would be worse than a log that plainly ends at the upgrade. This is so only between formats: a79917ef and today's build share one log.
