# One slow meter made every SCADA point of its relation invalid

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** A bus's voltage was measured five times a second, and read as NaN, because another bus's meter was older than `stale_s`. A DNP3 event bore that other reading's time.

**Cause.** The outstation asks for all points of a relation in one question, and dated them all by the oldest reading in the answer.

**Fix.** An answer to several keys gives each key's own age, in `key_ages`. For a view that comes from one pass over the readings, oldest first, which finds the first that could affect each row.

**Not chosen.** One question for each point needs no change to the API, but makes up to 400 times as many.

**Cost.** That pass, and about 40 bytes for each key.

**Tests.** `each_of_several_keys_is_as_old_as_its_own_readings`, `a_point_is_as_old_as_the_readings_of_its_own_key`, and the story `one_late_meter_makes_every_scada_point_of_its_relation_invalid`.
