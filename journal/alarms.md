# Alarms live in the historian

The console showed a feeder at 0.88 pu as normal, and nothing showed a program's `alarm` views at all. These choices were
reasoned, not measured; [history.md](history.md#figures) has what the looks cost.

## Who keeps them

- **The keepers.** They are replicated, and have an audit trail. But "the keepers cannot save" is itself an alarm, and could
  then be neither logged nor acknowledged. A storm of alarms would also queue in front of operators' saves, on flash.
- **Each console, from what it sees.** Nothing would be logged while nobody looks, and operators would not share acknowledgements.
- **The historian.** Kept. The price is that there is only one: while it is down, nothing is raised. The console's first page
  therefore takes low voltage and dead controllers from the keepers, and Prometheus has a rule for a silent historian.

The list is the fold of an append-only log, so there is one file to sync and no snapshot to disagree with it. A raise takes
effect even if the disk is full. An acknowledgement does not, since it is confirmed to a person.

## How a program's alarm gets there

Pushing rows up from the controllers would catch brief ones, and would be silent when all is well. It would also need
delivery that survives a failover, in the protocol that control uses. The historian asks for the view's rows as `poletop watch` does,
from the same survey as its other questions. The cost is that a row which lasts under 15 s may be missed.

## Not crying wolf, and not going quiet

- The system's conditions must be seen twice, 2 s apart, so that a failover raises nothing. The second look is brought
  forward, so a real one is not delayed by another 15 s.
- Fail-safes make one alarm for each feeder, since one silent sensor can put 800 inverters there.
- **Absence of evidence clears nothing.** Each look also lists what it could not see, and such alarms stay as they are.
  Otherwise losing a feeder's sensors would clear its low voltage.
- An acknowledged alarm that grows worse, as when a dead controller's standby dies too, must be acknowledged again.

"The keepers cannot save" first took 28 s to appear after they had all stopped, because a look under way tried for 20 s. A look now has 6 s.

The plant has no inverter that ignores its limit, so that alarm is tested only on made-up readings.
