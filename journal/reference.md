# The reference: plain, and checked by SQLite

All times here are from a shared 32-core machine at a load of 100 to 200, so they are upper bounds.

## The problem

Every other check ends in "equals the reference", so a bug here is a bug everywhere, and an unseen one if the engine has
it too. It must also be quick enough to run a thousand times on 38,000 inverters.

## What we built

An interpreter of the rules as they are written. It shares only the parser, the checks and `Number` with the rest. The
compiler grounds a program into a circuit; the reference joins sets of rows. They are unlikely to be wrong alike.

- **One evaluator, used twice.** The skeleton is the same rules with their measured parts cut out (`clause.rs`), and
  a constant in each measured column, so that rows keep their shape and joins need no second form.
- **A fault is a value.** A variable holds a cell or a fault. A test that meets a fault is skipped, and the binding
  faults if all other tests hold. All tests run after the whole join: slower than filtering early, and plainly the
  definition.
- **Marks spread through a graph**, built once. The rows that a dropped negated atom matches share one node. Without
  that, `not hot(_)` would link 10,000 buses to 38,000 inverters one by one.
- **Text is borrowed, not interned.** No dictionary to build, and text compares by its bytes with no further thought.
  Rows were first `SmallVec`s, which are invariant in that lifetime, so callers could not look up a name of their own.
  They are boxed slices now.

`poletop eval` on `generate lakeshore --seed 1`, from CSV to CSV, release build, in seconds of CPU:

| program | two runs | memory |
| --- | --- | --- |
| `curtail.rules` | 1.94, 0.83 | 97 MB |
| `thermal.rules` | 2.29, 1.54 | 100 MB |
| `probe.rules` | 1.83 | 110 MB |
| `backstop.rules` | 0.40 | 65 MB |
| `voltvar.rules` | 0.39 | 71 MB |

The same command varied twofold with the load. Under `perf`, about half is hashing and comparing keys. Interning text
should help; we have not tried it.

## Where the definition needed reading

- "Only the final total of a `sum` or `avg` must be in range": an `avg` faults if its *sum* is out of range.
- A rule that reads nothing live refuses the program when it faults, even if its head is an output, whose value the
  skeleton drops. So those rules are run once more in full.
- The bound on static recursion counts rows, and `step(A + B) if step(A), step(B)` would need about 10^12 bindings to
  reach it. So bindings are bounded too, at 25 for each row. `endless.rules` is refused in 2.4 s.

## Against an outside engine

SQLite was chosen over clingo and Ascent without trying those: it builds from Cargo, takes programs as text at run time,
and its NULL is the language's fault. `a AND b` is false if either is false, and otherwise NULL if either is NULL. So
SQLite can express everything: rows, faults, the skeleton, marks, `take` and fail-safes. Each rule becomes an
`INSERT ... SELECT`, repeated until nothing changes. Three small functions give it 128-bit products and roots.

    POLETOP_SEEDS=20000 cargo test --release -p poletop-random --test sqlite -- --nocapture

19,987 programs agreed, in 772,364 derived rows and 197,197 setpoints, and none differed. In the other 13 a sum overflowed
SQLite's integers on its way. It found no bug, so we checked that it can. Each of these, planted in the reference, fails
the 300 seeds that the tests run:

| planted | among the seeds that caught it |
| --- | --- |
| marks do not pass through negation | 33, 81, 119 |
| a test that cannot be computed is false | 9, 28, 33 |
| recursion stops early | 2, 27, 32 |
| an aggregate counts equal values once | 0, 1, 2 |

**What this does not show.** The translation has the same author as the reference, and both start from the same checked
program. A misreading of the definition, or a column wrongly called measured, would be in both. Against that there are
only `cases/` and the hand-worked corners in `crates/reference/tests/language.rs`.
