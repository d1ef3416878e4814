# A test of cost counts instructions

## The problem

`a_random_program_of_deep_and_wide_formulas…` failed in a fresh clone with "no pass was quick enough". It compared a thread's CPU time for each random
program with that for a shallow one, and allowed three times the prediction. CPU time leaves out waiting for a core, but not a shared cache, a busy sibling thread or a
slower clock. The scale was taken once, so a quiet moment then and a busy one later could fail any run.

## Options

| | |
| --- | --- |
| Time the two in turn, or allow more | Rarer, and still luck. |
| The engine's fuel | It repeats, but the bands burn none, and the bug that the test guards was in the bands. |
| A counter of the formulas' nodes that are visited | It counts only what someone remembered to count. Copying or sorting at each level would go unseen. |
| The processor's counters | Most virtual machines have none. |
| **Valgrind's count of instructions** | It counts everything, and repeats. Chosen. |

The test now runs a copy of itself under Callgrind, which counts one pass of each circuit. The programs, the seeds and the factor of three are the same. It has one pass where it had the best of 50.

## Figures

With a load of 140 on 32 cores, two runs gave the same ratios for all 51 programs, to the two decimals printed: 0.92 to 2.21. With the old bug planted again, so that each operand
is worked out afresh at each level, they were 0.80 to 8.31, and the test failed. It takes 16 s on that busy machine, and needs Valgrind.

## Other tests that read a clock

A search of the Rust tests for `elapsed` and CPU clocks found no other that compares two costs. Most wait for something, with a patience of 20 s or more, or check a least time, which load cannot break.
One prints the times of handshakes and asserts only sizes. Two of the drivers' tests allow a fail-safe 1 s on a real serial line. That is a limit of the product's, so they stay.
