# A replaced configuration was not synced

**Found by** a reviewer (a model) who wrote none of the code, by reading it.

**How it showed.** On some file systems, a power cut just after `init` could empty a `gateway.toml` that had settings made by hand.

**Cause.** `save_whole` renamed a draft that it had not synced.

**Fix.** It syncs the draft if that replaces a file. A first file holds nothing that cannot be made again, and `init` writes thousands.

**Cost.** One sync for each file that changes.

**Test.** None. It would take a power cut.
