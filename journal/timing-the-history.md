# Timing the history's questions

**Method.** `examples/month.rs` in the historian, with [this patch](reading-by-key.patch), makes up a month of totals, six hours of feeders and three minutes of devices. It then times the functions that the server calls.
These are single runs of the optimised debug build, before the patch's change of the reading, on four cores of a machine at a load of about 170. They leave out the network and the JSON.

| s | 150 customers | 38,000 | 380,000 |
| --- | --- | --- | --- |
| `report` of a month, by feeder | 0.01 | 1.4 | 28 |
| The same by customer | 0.01 | 1.6 | 22 |
| The same for one feeder | 0.01 | 1.4 | 18 |
| `why --at` | 0.00 | 0.13 | 1.1 |
| A feeder's trend over six hours | 0.06 | 0.12 | 0.5 |

**The worst gap** is a question about one feeder or device, which costs as much as one about the whole grid. Every row of every file is decoded, and then nearly all are dropped.

**The cure is written, and is not in the tree.** The patch reads a row group's key column first, and decodes only the span of rows that match. It has a test, which has not been run. Its gain was measured only once, at the lowest priority on a full machine,
where times for unchanged code varied fivefold. There one feeder's month at 38,000 customers went from 8.8 s to 1.5 s, which shows little.

**Not timed, and not improved:** `alarms`, catching up from a gateway that is watched, and [a change at a million inverters](history-at-a-million.md#open). The last two are known issues. A month of the whole grid is added up on one core.
