# W16 and D7: a column or a file was ignored for its spelling, and spreadsheets' files were refused

**How it showed.** With the header `SunSpec`, `init` attached no inverter and said nothing. With `Cap.csv`, `eval` ran an inverter at full
power. A *required* column with the same slip was refused, as were semicolons, a `sep=` line and rows such as `,,`.

**The rule.** One reader, `Sheet`, serves grids, readings, `put --from` and measured sun, so the fix is there.

- Names are compared without letter case, spaces, hyphens and underscores. An exact match wins, so a file with both `bus` and `Bus` reads as it did.
- `header` gives names in lower case, for readers that know them beforehand: the console, the plant and `init`. `header_for` gives a program's own spelling.
- A file's name is lowered unless it could be declared as it stands, since `exportLimit` is a valid name. Two files for one name are refused.
- A column that nothing reads, and that is within a few edits of an optional one which the file lacks, is named by `check`, `deploy`, `eval` and `init`.
  `eval` had never shown the grid's warnings, which is why the existing one for a misnamed file was not seen.

**Options that lost.**

- Rewriting each file into a clean one as it is loaded. Messages would then point into text that the user never wrote.
- Lowering every header. A program may declare both `kW` and `kw`.
- Trimming cells. Ids are documented to be compared exactly, and a stored model with such an id would lose its device. ` b1` is refused with a suggestion.
- Reading `7,6` as a number where cells are separated by semicolons. `1,234` could then be either of two numbers, so the message asks for a decimal point.

**What a tester still found,** all now named or refused: a fact's file with one row and no header; `cap (1).csv`, `cap.csv.csv` and `cap.xlsx`; `sunspec_ip`, which is
many edits from `sunspec`; and `kw` beside `KW`. One came of the fix itself: `1.000` between semicolons was read as 1, and may be a thousand.

**A trap.** A fact with no columns is one row of empty cells, which now looks like a spreadsheet's leftover. So a quoted cell makes a row count, and
poletop quotes such rows when it writes them.

**Tests.** Four in `language/tests/grids.rs`, from `a_file_gives_the_same_rows_however_it_was_saved` on. Two files that the snapshot of refusals had
are now read, so it has a real misspelling and a decimal comma in their place.
