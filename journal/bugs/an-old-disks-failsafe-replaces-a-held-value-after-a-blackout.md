# An old disk's fail-safe replaces a held value after a blackout

**Found by** a tester (a model) who wrote none of the code. The story was listed as fixed, and set aside, so nothing played it.

**How it showed.** An output with a register map and no timer had been leased, and was then declared `hold` and given 1 kW. Every controller restarted, and the gateway came back with a disk from before that deploy. It wrote the old fail-safe of 3 kW. The build `1dd232bf` did not.

**Cause.** The old disk's plan makes a debt, which `pay_if_held` pays. Only a host that remembers the gateway on a later plan cancels it. Hosts stored that until `ff8d6bc5`, which [took it out](../dropped-in-the-plan.md) and left the story's listing as it was.
The gateway sees just what it would if it had died before the deploy, when the write is owed.

**Fix.** Once an output that was leased is declared `hold` and is owed nothing, the gateway leaves [a memo](../memos.md) in its record, which hosts keep on their disks. That cancels an old disk's debt.

**Cost.** One patch to each host after such a deploy.

**Test.** The story `old_failsafe_reaches_equipment_with_no_timer_after_a_blackout`.
