# By IEEE 2030.5, a home exported after a short row and between staggered ones

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** With no fault, a curtailed home went to its looser default when a row ended between two polls. With `stagger_s`, it did so for up to twice the stagger between adjoining rows of 0 kW.

**Cause.** The list was made by cutting the leased control at the first row, and nothing put its rest back. And each staggered row was shortened by its stagger, so that the latest start would end in time, though a row is tighter than the default.

**Fix.** `controls/timeline.rs` gives each output's value at each moment, from its lease, the rows and the default, and cuts controls wherever that changes. Writing it so showed two more of the kind. A row that had begun was lost for an output with no lease, if another output had one. And a poll in the second in which a row began gave the old lease for a whole poll, since the rules had yet to answer: a row now holds for its first 2 s.

A client's randomisation shifts a whole control, and a client that follows the standard then shifts each control that adjoins it, which could push a leased one beyond its lease. So only a row that stands alone, outside any lease, is left to the client to stagger, at its full length. Any other starts after a delay that the server draws from the device's LFDI, and whatever it adjoins lasts until then.

**Cost.** A staggered row that stands alone may end up to `stagger_s` late. `py20305` still dips to its default for a few milliseconds at some boundaries between two controls. Controls that overlap would cure that only if each were newer than the last, and this client drops a future control as soon as it reads a newer one that overlaps it.

**Tests.** The stories `a_short_row_ends_a_curtailment_until_the_next_poll` and `staggered_rows_let_a_home_export_between_them`. In Rust, `a_lease_goes_on_after_a_row_and_until_a_staggered_one_begins`, `a_row_holds_until_the_rules_have_had_time_to_answer_it_and_for_an_output_with_no_lease`, `a_stagger_ends_no_row_early_and_leaves_no_gap_between_two`, and a new assertion in the property about rows under a lease.
