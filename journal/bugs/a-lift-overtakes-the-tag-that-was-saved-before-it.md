# A lift overtakes a tag that was saved before it

**How it showed.** Under a stop, a tag was saved, and then the stop was lifted. The tagged inverter was written full power: for 0.5 s with one pole dead, and for 1.7 s with another gateway dead. With nothing dead the tag won.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. A lift has no order against plans. The gateway writes the old plan's unbounded value at once, while the fact waits for its rollout. A lift could name the revision that it follows, and an output keep its bound until it has reached that.

**Fix.** Not yet fixed.

**Test.** The story `a_lift_overtakes_the_tag_that_was_saved_before_it`, in `testbed/checks/bugs`.
