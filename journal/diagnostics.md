# Parsing, checking and diagnostics

An operator should see all of a program's mistakes at once, each with a fix, and no input may panic or hang `poletop check`.
Times are from a shared x86-64 machine with a load of 20 to 55 on 32 cores.

## The parser

`logos` makes tokens and `chumsky` parses them. I tried no other library.

- **One statement at a time.** A full stop ends a statement, so the tokens are cut there and each piece is parsed alone, in place
  of chumsky's own recovery. That makes the commonest slip easy: if the error is at a word that starts a line, no further in than
  its statement, and all before it parses, only the stop is missing. Both statements are kept and checked.
- **No reserved words.** `max` is an aggregate and a function, and may well be someone's view. One token of context always tells
  them apart (`keywords-as-names.rules`).
- **The tree allows more than the language.** `sum(V)`, `max V + 1` and `bus(B, f1, _)` all parse, so that a check which knows what
  was meant can answer, and not a list of expected tokens.
- **No cascades.** The names at the heads of a statement that did not parse are never said to be unknown. A rule with an error is
  left out of later passes; they find only more wrong with more rules, so what they say of the rest still holds.

## Types

Undeclared views are typed by unification. Taking the type from a view's first rule would be simpler, but `watched("f1").` says only
"not a number", and the rule that shows it to be a feeder may be one that reads it. Rules are visited in stratum order, so a conflict is
blamed on the reader and not on the definition.

Where the language is silent I accept: views and facts with no columns, a device or view with no `at`, and `id` as plain text in a
relation that nothing can name. One case is refused: using `table t(id: text)` or `table t(id: bus)` as a type.

## CSV

The `csv` crate accepts any quoting: one stray quote swallows the rest of the file as one cell, and rows go missing without a word.
It also gives no columns. Both are solved by one observation: from a record's start and its cells, each cell's place follows, and
it was quoted properly if quoting it again gives what was written. So no spans are stored, and there is no second CSV parser.

Every fact passes through binding. For `curtail.rules` on Lakeshore (59,000 rows), with
`cargo run --release -p poletop-language --example load_time PROGRAM GRID`:

| check | load | bind |
| --- | --- | --- |
| 0.3 to 0.5 ms | 9 to 15 ms | 21 to 47 ms |

The spread is between runs of one binary, as the machine's load changed. `put` rewrites one sheet and shares the others.

## Large hostile inputs

Fuzzing does not reach these sizes, so I made sixteen by hand. None crashed, but I had guessed wrongly that the checks would be the
slow part: it was mostly showing the errors. `annotate-snippets` indexes all the text that it is given, for each diagnostic; it now gets
only the lines that it needs. With a development build:

| input | before | after | change |
| --- | --- | --- | --- |
| 30 short rows after a million good ones | 6.3 s | 0.2 s | excerpts |
| 30 duplicates, a million rows from their firsts | 6.8 s | 2.0 s | excerpts |
| one cell of 20 MB | 3.3 s, printing 20 MB | 1.4 s, 1.5 kB | titles are cut |
| 500,000 statements | 1.5 s | 0.1 s | stop at the limit, not after parsing |
| a million unknown ids among 400,000 | 8.2 s | 6.1 s | still searches all ids for each of 20 suggestions |

No program of up to 1 MiB among them took over 0.9 s.

## Fuzzing

`scripts/fuzz program` and `scripts/fuzz grid` run for ten minutes on one core. Beyond "no panic", an accepted program must be well typed
and well ordered by a second, simpler check; every cell's span must hold that cell; and a `put` must be undone by a `delete`.

| target | inputs in ten minutes | failures |
| --- | --- | --- |
| `program`, changing bytes | 510,204 | 0 |
| `program`, also changing words, from fresh seeds | 394,628 | 0 |
| `grid` | 1,073,729 | 0 |
| `grid` again, after the change to excerpts | 995,366 | 0 |

Finding nothing proves little, so I planted a bug for each target. With the quoting check removed, `grid` failed after 35 inputs. With
`-B` allowed on an id, `program` **did not notice** in 162,198 inputs (three minutes): changing bytes mostly breaks names, and such rules
never reach the type check. With a mutator that swaps and wraps whole words, it failed after 18,515.

The example `load_time` has since been deleted. It is at commit `88b231a`.
