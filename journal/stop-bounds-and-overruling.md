# One function for the bounds, and one comparison for each change

## The problem

Testers took outputs out of a stop in four ways, and past a tag in four more, none of which needed a fault. Each guard knew one kind of change, or one pattern in the program.
So each new kind of change, such as a switching or a rollback, began unguarded.

## What was chosen

- `bounds_of` is the one fold of overrides, and the stop comes last in it.
- Under a stop the keepers compare plans, and not programs. The planner has usually just made the old plan, so only the slices that differ are read.
- What an override overrules is worked out by the reference, for the saved state before a change and after it.

The last moved from the compiler's process to a chore of the leader's, since only the leader has the schedules' rows, and the overrides that were saved during the compile.

## What was weighed and not built

None of these was measured. Each was dropped on an argument.

- **Consent for a switching.** `put` has no `--yes`, and a SCADA master has nobody to ask. So it is refused, and the help says to lift the override first.
- **An override that does not spread to a tagged device.** That would need no refusal. But nothing would extend it when the tag is deleted, so it would miss a device in silence.
- **Running the reference on made-up readings,** with the fact and without. It would miss a tag that bites only in the sun.
- **Refusing a program whose restraints cannot be found.** That search passes through views with sensors, so it is far wider than the one for fail-safes, and sound programs could be refused for it. It asks about the fact in its place.

## A wrong guess

`not tag(I)` looked like a job for the skeleton alone: a row that cannot exist. But the skeleton drops a negation of a live view, and a tag is often one rule of such a view.
So `withdrawn.rs` first derives the rows that live views have whatever is read, and lets those defeat a negation.
