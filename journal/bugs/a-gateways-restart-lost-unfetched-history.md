# A gateway's restart lost the history that had not been fetched

**How it showed.** Row K92. With the historian down, a restart lost all that the gateway had summed up meanwhile. With it up, even a clean one lost the open minute.

**Found by** a tester (a model) who wrote none of the code, in the project's own documents.

**Cause.** Periods were only in memory, to spare the flash.

**Fix.** A gateway writes its uncollected periods to `data/history` when it stops, and at the end of each period once the historian has missed a round. The next start serves those first, under their own boot.
So cursors, and the rule that no period is stored twice, work as before. Periods over 70 minutes old are dropped, so an old disk brings nothing back.

**Cost.** No writes while the historian is well, or where there is none. While it is away, one a minute, of up to 70 periods, on the thread that saves the state.

**Test.** The story `a_gateways_restart_loses_unfetched_history`, which failed before.

**What is left.**

| | why |
| --- | --- |
| A crash loses up to two periods. | To lose none would take a write for each sample. |
| A start that the historian never reached is lost whole. | Only its questions date periods. A gateway that trusts its clock could do so itself, which has not been tried. |
| An outage of over 70 minutes loses its beginning. | Any bound on a gateway's room gives some such time. |
| One historian has the only copy, and raises no alarm while it is down. | A second has not been tried. Acknowledgements would have to be shared. |
