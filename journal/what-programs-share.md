# What programs share, as the tools see it

## The problem

With several programs, the keepers and the tools worked on one merged program. Where declarations differed, the first program by name won. Testers showed four ways in which a key that is limited to `market`, which sorts early, could so
[refuse a crew's override or tag](bugs/another-teams-declarations-refused-a-tag.md), [send it to another feeder](bugs/overrides-followed-another-teams-topology.md), or [silence an alarm](bugs/another-teams-names-silenced-the-alarms.md).

## Options

| | why not, or why |
| --- | --- |
| Refuse every difference in a shared declaration | The manual lets inputs and tables differ in their columns, and teams rely on it. Whoever deployed first would also dictate the others' ranges. |
| Let the oldest program win | Its age changes with each deploy, and it is still one team's word over another's. |
| Ask each program in turn, everywhere | About forty callers want only the tables, the devices and the facts, on which all must agree. Each would bind a large grid once for each program. |
| **Keep one view, of only what is agreed or safe to join, and ask each program the rest** | Chosen. |

## The rule

`shared.rs` gives each part of a declaration a rule that is the same in any order.

| part | with several programs |
| --- | --- |
| A fact, a schedule, a table's key and `at`, an output's `take` and `stop` | They must agree, as before. |
| The `topology` | They must agree [in meaning](bugs/overrides-followed-another-teams-topology.md). |
| A table's other columns | All of them. Its cells fit every declaration, so the type that says most holds. |
| An input's columns | Those that all read. `watch` asks each declaration for the others. |
| A range | As wide as all together. |
| States | Each under its full name, and no other. |

It still has the type `Program`, with no rules, since binding a grid and finding feeders take one. So the type does not stop a caller from asking it something that is one program's affair.

Disagreements that earlier releases let through are *hazards* of the set of programs, like those of one program: a deploy may not add one, and those in force are an alarm. To refuse them when linking would have left such a cluster with no plan after its upgrade.

## A wrong guess

I first meant to give an input all its programs' columns, with empty cells. The historian, the console and the hosts' sums each take a reading as whole or missing, and all three would have needed the change. The historian already adds the usual readings that a program does not declare, so the common columns were enough.
