# A check of homes that draws its cases

**The problem.** Each story of the IEEE 2030.5 server shows one case that somebody thought of. A tester (a model) who wrote none of the code wrote [`homes`](../testbed/checks/drawn/README.md#homes), which draws its own, and judges what the real client `py20305` gives its equipment.

## What a home should have

| option | |
| --- | --- |
| Ask `poletop watch` | Rejected. It needs a leader, shows no future control, and would share the system's mistakes. |
| A client by hand | Rejected. Three of the four finds below are in how the server meets this client. |
| **A model of 100 lines, from the documents** | Chosen. Limits are drawn to differ, so a value names its source. |

The judge allows one revision's value from within the last 16 s. A fault stretches that, for the homes that it touches. So a seed with few faults is the sharper, and a third have none.

## Seeds

| build | seeds | |
| --- | --- | --- |
| `d9c0dde5` | 11 to 30 | 15 failed, some of them for the wrong guesses below. With the judge nearly as it is now, 11 has a home at its default after a short row. 29 has a dropped schedule cut two homes, and one that is taken from its aggregator keep its limit. 86 has that last, with `--untimed --seconds 10`. |
| `8b1e12f9` | 11 to 46, and 100 to 141 | 64 passed. 40, 101 and 111 led to bugs, and so did a blink in 37. The rest were the check's own faults, or the client's stall. |
| `8b1e12f9` | 200 to 247, 300 to 311, and 400 to 423 | 79 passed, and 5 were the check's own faults. |

The judge was mended between these runs, and of the failed seeds only 200 and 411 were played again, which then passed. It found [a stranded aggregator](bugs/one-home-that-is-hung-up-on-strands-all-of-an-aggregators-homes.md), [a staggered row that stays](bugs/a-staggered-row-that-is-withdrawn-holds-the-real-client-for-good.md),
[a gap for a slow clock](bugs/a-poll-at-the-end-of-a-row-frees-a-home-with-a-slow-clock.md) and [a cut that ends late](bugs/a-silent-server-has-the-real-client-outlast-a-cut.md). Lossy links alone broke nothing.

## Wrong guesses

- A rule that reads only a table bounds the fail-safe too. The first model forgot that.
- A client reads its default and its controls apart, so they are in order only among themselves.
- `py20305` stalls after three failed polls of any resources, and not after 45 s. One restart of 13 s did it. It also posts no more for a home once it has had a 403, even if it gets that home back.
- One client ran every row 3 s late, most likely since it sets its clock from one answer. It now uses the machine's.
- For a second after a change, the server can lack a new program's rows, or still serve a client that is shut out. A change can also wait for keepers that die just after it.
- A keeper that has restarted needs both of the others, so the next must not be killed at once.

It never draws an old or empty disk, a second server, two programs, or a client with a wrong clock. Under loss, the judge asks only for right values in order.
