# Columns and spaces that were ignored, and changed a row's meaning

## The problem

`pv1, off` was saved as " off", and matched no rule. A schedule with a date and an `hour_ending` was saved at midnight. Spans such as `05:00-06:00` were read as offsets from UTC if `--each` gave another length. Meanwhile ordinary
exports were refused: `Start Time`, decimal commas, Unix seconds and ENTSO-E's spans. A tester (a model) who wrote none of the code found these.

## Spaces

| option | outcome |
| --- | --- |
| Trim every cell as it is parsed. | No. Stored grids are parsed by the same code, so an upgrade could rename a device or merge two keys. |
| Refuse a text with spaces around it. | No. A tag whose reason ends in a space would be refused when it is needed. |
| Trim what is put, and warn of a grid's files. | **Chosen.** An id or a key that already has its spaces keeps them. A quote after a space is refused, since trimming would leave the quotes in the text. |

Each chunk of a file notes its padded rows as it is read, so the warning walks no rows.

## Columns

To refuse every unknown column is the only complete rule, and would break each export that has a name or a remark beside its values. So a column is judged by its name together with its cell: `unit` is harmless with `kW`, and refused with `MW`.
That list cannot be complete, and its names are English. For times the rule needs no name. If every start is at midnight, then a time of day in any other column is refused, and so is a small whole number beside rows that are shorter than a day.
It is decided for the whole file, because a spreadsheet writes a bare date as midnight, and a sound file has one row a day that begins then.

A grid only gets a warning, since stored grids are bound by the same code and must still open.

## Spans

A start could be a span if its offset, read as a time of day, is later than it. If that is so of every row, the offsets must be those of one real zone. That alone passes a file with one span, so a start that is written as
spans are, with no `T` and no space before the dash, must also have the offset of `--zone`. `known_issue_spans_of_hours_are_refused_whatever_the_length_of_a_row` became `spans_of_hours_are_refused_whatever_the_length_of_a_row`, with more cases.

Ten digits such as 2027011914 are a time in 2034 and also a date with its hour, so they are refused.

## What a second tester found

**Brackets.** To read `Start (UTC)`, we had dropped whatever a header had in brackets. `Timestamp (Hour Ending)` and `Start (EST)`, which used to be refused, were then saved an hour out. That was our own regression.
The brackets of a column that is read must now hold a zone or `local`. The cost is that `Start (YYYY-MM-DD)` is refused again. A local column no longer takes its zone from the other column's header.

**Other names.** Nine more columns passed the lists, such as `Generation Hour`, `stop`, `unit` with `Watt` and `enabled` with `f`. More words would only have moved the gap, so the rules changed:

| was | is |
| --- | --- |
| A flag is refused if its cell is on a list of words for no. | It is refused unless its cell is understood to say that the row counts. |
| A status, a unit or a direction has one of a few whole names. | Its name's chief word decides. Not so for a factor, or `Power Factor` would be refused. |
| A unit is one of 21 words. | It is a prefix, a unit and an ending, and is compared as a symbol, so `kilowatts` agrees with `kw`. |
| Beside a bare date, a time of day is a number or a clock's time. | It is any cell of small numbers that is no date. |
| An end is known by its name. | With `--each`, any later time that is not the row's end is refused, unless its name shows another zone or a time such as `issued`. |

Those were still guesses, and `Einheit` with `W` passed them all. A warning that named each ignored column was no cure.

## A column must be understood

The lists now say what is harmless, and no longer what is harmful. A mistake in them costs a refusal, where it cost a wrong value.

| option | why not, or what it costs |
| --- | --- |
| Judge a cell by its content alone | Symbols of units are the same in most languages, but `annulé` and a site's name look alike. |
| Refuse every column that is not named with `--ignore` | It is the only complete rule, and would have let us delete 150 lines. But it breaks each export with a name or a time of issue, and the operator who is asked about everything soon ignores `unit` too. |
| **Refuse what is not understood** | Chosen. A remark passes, and so does a label, and a qualifier whose cell is understood to agree. A file with other columns needs `--ignore` once, in its script. |

The guesses about unnamed columns, such as a bare count beside a date, have gone, since those columns are now refused anyway. A `put` has the same rule, and also passes the columns that the fact's saved file has.
`each_column_that_is_ignored_is_named…` became `a_column_is_passed_over_only_if…`, in which `Generating Unit`, `stop` and `Power Factor` need `--ignore`.

A tester (a model) then found that `Unit Name` passed for a label, and `denoted_in` for a note. A label may now have no word that names a qualifier, and `note` must be a whole word.
