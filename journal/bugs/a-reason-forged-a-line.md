# A stop's reason forged a line in another operator's terminal

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row L3 of the list of a79917ef. Ann's reason had a line break, and Bob's refused `lift stop` printed the line "Saved: lift stop". The tester also saw
`--json` pass on U+009B and U+202E.

**The cause.** A refusal has several lines, so the command escapes each by itself. Only the keeper knows which breaks are its own, and it did not escape the reason.

**The fix.** It does, in refusals and warnings. `--json` writes the same characters as JSON escapes, which read back unchanged.

**Its test.** `a_reason_cannot_begin_a_line_of_what_another_operator_is_told` and `no_text_in_json_steers_a_terminal`.

**Its cost.** None.
