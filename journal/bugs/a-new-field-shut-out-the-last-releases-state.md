# A new field shut out the last release's state

**Found by** the project's own test of the stores of `a79917ef`, before any release.

**How it showed.** An upgraded gateway did not start, and called its state file a later release's.

**Cause.** [The list of silent sensors](a-restart-beside-a-silent-inverter-fails-the-feeder-safe.md) was added to the state, under the same number of format.

**Fix.** The list may be lost, so it has a file of its own. A new format would have kept `a79917ef` from starting after going back.

**Tests.** `the_stores_of_a79917ef_open_whole`. **Cost.** One more small file.
