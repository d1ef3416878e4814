# Lifted overrides and retired keys are kept for good

**Found by** a tester (a model) who wrote none of the code, on release 0.6.0.

**How it shows.** Each lifted override leaves its id of 8 bytes in the ledger, and each retirement of keys leaves its signed statement in the ledger and in every slice.

**What was done.** The set of lifts was copied whole at each override and each lift. Copies now share it, so those no longer slow as it grows. 100,000 lifts still keep about a megabyte.

**Why they are not forgotten.** This was reasoned, and not built.

- A gateway may come back with an override that the keepers do not have in force. In one run it was lifted long ago, and in another it was saved and then lost with the keepers' log.
  The first must end, and the second must hold. Its position in the log tells the two apart only for the latest eras, and a stop has no position. Without its id the keepers must choose the second, and an old `--at-least` would come back.
- A controller accepts no revision beyond the *number* of revocations that it has been shown, which is what shuts a stolen keeper out. To drop a retirement that a later one covers needs another proof of that number, and so a new protocol.

**Fix.** Open.

**Test.** None yet.
