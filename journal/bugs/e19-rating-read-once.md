# E19: an inverter that answered before it was ready was never written again

**How it showed.** After a power cut an inverter gave "not implemented" for its rating for 3 s, and then ran at full power for
good. One that was first reached at night had no `available_kw` all day.

**Found by** a review.

**Cause.** Both were read once, when the device was reached.

**Fix.** The rating is read at each poll while there is none, and every 10 s otherwise. `WAval` is read at each poll. While a
reading or an output is missing, the list of models is read again every 5 s.

**Cost.** One more request at each poll for a device that has model 122 without `WAval`, and up to three more every 10 s.

**Test.** `an_inverter_that_answers_before_it_knows_its_rating_is_written_once_it_does` and
`an_inverter_that_is_first_reached_at_night_reports_its_available_power_by_day`. Both first cases now pass.
