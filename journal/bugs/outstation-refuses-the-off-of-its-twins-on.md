# An outstation refuses to turn off what its twin has turned on

**How it showed.** Two had one profile. After an off at the first and an on at the second, each off at the first was refused. For toggles, `2a212cb3` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. It remembers that its last command was an off. That guard also keeps one twin's scans from undoing the other's on.

**Fix.** Not yet fixed.

**Test.** The story `outstation_refuses_the_off_of_its_twins_on`, in `testbed/checks/bugs`.
