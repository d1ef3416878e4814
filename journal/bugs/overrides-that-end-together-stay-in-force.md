# Overrides that ended together stayed in force

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O6 of the list of a79917ef. Of 600 that ended at one moment, a third stayed at their gateways for good, and no command could
lift them. So did a stop whose gateway was cut off while 300 later lifts were saved.

**Cause.** A controller kept 256 lifts, and forgot the oldest together with the fact that peers were still owed it.

**Fix.** A lift keeps its seal for as long as any peer is owed it.

**Test.** `every_lift_arrives_however_many_come_together`.

**Cost.** 500 bytes of memory for each lift that an absent peer is owed.
