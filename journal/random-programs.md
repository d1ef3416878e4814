# Random programs that exercise something

## The problem

The compiler and the fault search are tested on random programs. A program is easy to make valid and still useless: if
its rules never fire, every setpoint is a fail-safe, and a compiler that sent nothing would pass. So we measure what the
setpoints do, and not only what the text contains.

## How they are made

Every random grid has the same tables: those that the plant needs, and batteries, switches and zones. A program grows view
by view (aggregate, formula, arg-max, flag, default, recursion), and its outputs read the last. Each new atom is tied to
the body by a *walk* through the tables, such as inverter, bus, zone, bus, switch. That is what makes joins cross sites.

Programs are valid by construction: the generator tracks which variables are measured, and lets only those fault. It does
not filter out refusals. It panics on one, so it tests the checker too; none of the 20,000 below was refused. A rough count
of each body's bindings keeps joins from exploding. Readings come mostly from four whole numbers, so that ties and joins on
measured values happen, and a quarter of the sets have values that cause faults.

## Depending on another site

A setpoint counts if it is computed, and changes when every *other* site's readings are drawn again. That is a lower
bound: a maximum may well come out the same. Nine programs in ten are the best of up to 12 drafts by this measure, and it
is reported on readings that took no part in the choice. On 300 seeds:

| | computed | depend on another site |
| --- | --- | --- |
| first version, one redraw | 84% | 42% |
| two redraws (a better measure, not a better program), fewer detours, and no passing on a lone setpoint | 87% | 48% |
| half the outputs read one more aggregate, and some fallback rules read a view | 84% | 55% |

We had guessed that choosing the best draft would be enough. Reading the programs showed why not: outputs often read a
local input or a flag, and the fallback rule gave a constant.

## What is covered

    POLETOP_SEEDS=20000 cargo test --release -p poletop-random --test coverage -- --nocapture

Of 197,373 setpoints, 84% were computed and 57% depended on another site; 16,994 programs had at least one that did.
Constructs are counted in the checked program, and only in rules that an output depends on:

| construct | programs | construct | programs |
| --- | --- | --- | --- |
| live negation | 16,731 | live recursion | 6,045 |
| pinned view | 11,623 | static negation with a measured variable | 4,498 |
| a fact | 9,959 | groups made of readings | 4,195 |
| aggregates in a row | 9,378 | `min` or `max` of text or ids | 3,706 |
| an output with no `take` | 8,451 | static recursion | 3,465 |
| join on measured values, as in arg-max | 6,563 | mutual recursion | 1,215 |

On four sets of readings each, 7,446 programs had a fail-safe for a missing reading, 6,826 for no candidate, 3,292 for a
fault and 1,313 for a conflict. The test fails if any construct falls under 1%, or dependence under half.

**Not covered:** other tables and `at` chains than these, programs that must be refused, and ids that need quoting.

A seed takes about 20 ms. `perf` put 31% of that in starting CSV readers, but a version that parsed fewer files took the
same time in a debug build (2.2 s for 100 seeds), and was dropped.
