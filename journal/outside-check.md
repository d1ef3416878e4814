# The outside check

A tester who wrote none of the code ran every controller, keeper and gateway as a process of its own, recorded what devices and operators sent and got
back while nodes and links failed under load, and judged the record against [the list of promises](promises-listed.md). There are twelve schedules of
faults. They were played before the fixes and after them, on other seeds. No run was void, and none of these was repeated.

| schedule | before: seed | broken | after: seed | writes checked | broken |
| --- | --- | --- | --- | --- | --- |
| keepers | 101 | none | 502 | 2,766,844 | P45 |
| amnesia | 102 | P4, P10, P13 | 503 | 1,807,325 | none |
| chaos | 103 | P10, P14 | 504 | 332,107 | none |
| harsh | 104 | P1 | 505 | 862,931 | none |
| grid | 105 | P1, P4, P10, P13, P14, P15 | 506 | 873,330 | P45 |
| mixed | 106 | P1, P4, P13, P15 | 507 | 921,729 | none |
| basic | 107 | none | 508 | 412,024 | P45 |
| crashes | 108 | P10, P14 | 509 | 815,019 | P45 |
| network | 109 | P14 | 510 | 422,102 | none |
| outages | 110 | none | 511 | 709,496 | none |
| overload | 111 | none | 512 | 191,758 | none |
| tour | 112 | P1, P4, P13, P15 | 513 | 182,775 | none |

All that broke before was explained by known bugs: E2, E3, E5, E6, E8, E10, E23, C2 and C18.

P45 is that a timer ends in time. [The first fix for missed dips](bugs/n-timer-misses-dips.md) broke it. That fix was then narrowed twice, which is all
that has changed in the code since the table. Its author played these runs again after each change:

| schedule | seed | after the first | after the second |
| --- | --- | --- | --- |
| keepers | 502 | P18, once: [a half-delivered revision](bugs/n-half-delivered-revision.md), which is open | not played |
| grid | 506 | none | none |
| basic | 508 | P45, twice | none |
| crashes | 509 | not played | none |

## What it does not see

- It does not judge P56 to P62, which are about the control room.
- P45 allows a timer 2 s more than its time, so a clean run can hide a timer that is late.
- P14 lets off any repeat of a `hold` command under a new revision.
- No episode slows just one node's link, and no deploy changes a state, an output's kind, or which gateways have work.
