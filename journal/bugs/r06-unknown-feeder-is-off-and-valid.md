# R6: SCADA showed an unknown feeder as off and valid

**How it showed.** An indication had `F2` for `f2`. Alone it was invalid. Beside another point of the same relation it was off and valid, and `--check` passed.

**Found by** a review.

**Cause.** Among several keys, the keeper left out one that named nothing, and did not say so. The row of a command or a toggle was not sent as a key at all.

**Fix.** The answer lists such keys in `bad_keys`, and their points are invalid, with the reason. Every point's row is sent as a key.

**Cost.** A poll of commands or toggles asks one more question, which no pole hears of.

**Test.** `a_key_that_names_nothing_is_reported_among_others_too` and `a_point_is_not_off_if_its_key_names_nothing_or_its_keeper_is_not_current`.
`scada_shows_an_unknown_feeder_as_off_and_good` says OK.
