# Five snags in the console with several programs

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A draft of a program that was then removed could never be deployed. Dialogs named a second program by the first one's file. A removal was previewed, and then refused. "Why?" opened out of sight in a narrow window. The demo refused `examples/teams/cap.rules`.

**Cause.** The offer to base a draft anew came only from a deploy in force. A draft kept its tab's file name. A preview told of a schedule that would lose its effect, but left it out of `shelved`, which is all that the page consents to. The panel came last in one column. `village.rules` had no `take`.

**Fix.** A removal overtakes a draft as a deploy does. The file name follows the `program` line unless the operator has typed one. Snapshots say which schedules have rows, and a preview lists those with the facts. The panel comes first and is scrolled to. `village.rules` has `take min`. The report gave no steps for the removal, so the schedule is the cause that I could find.

**Cost.** A preview asks about a dropped schedule even if all its rows are over.

**Test.** Four tests in `console/tests/homes.test.js`. The first try at "Why?" failed its test: the browser's scroll anchoring held the pressed button still, and pushed the growing panel out of the top.
