# Minutes that were fetched late were recorded with a later grid model

**How it showed.** While the historian was down, an inverter's rating went from 5 to 10 kW, and its bus to another feeder. For a time before that, `why` said that it had been held to 5 of its 10 kW,
and `report` gave its energy to the new feeder.

**Found by** a tester.

**Cause.** If the historian had not seen the revision of a minute, it took ratings, feeders and ceilings from the newest.

**Fix.** It keeps the places of the devices on its disk, with the last hour's changes to them, and dates each change by the keepers' history. A minute gets the places of its own time. What is in doubt is left empty, and so is a ceiling that is not known.

A tester then found that the oldest deploy which the keepers still have was never counted as a change, so after three grid deploys the past got a model that had been replaced. It now counts as any number of them.

**Cost.** A new file, `places.json`. Energy from a time whose grid model the historian never saw is reported under no feeder. A tester found that this includes devices that were on the same feeder before and after it. They may have been switched away and back, so that stays. The date of a deploy rests on the leader's calendar, which is checked only for being possible.

**Test.** `a_minute_that_is_fetched_late_has_the_rating_and_the_feeder_of_its_own_time`. The tester's case now passes.
