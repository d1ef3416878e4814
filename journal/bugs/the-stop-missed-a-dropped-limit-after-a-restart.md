# The stop missed a dropped `limit` once its gateway had restarted

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A deploy left `limit` unwritten, and a gateway restarted. Under the stop its inverter stayed at 4 kW.

**Cause.** A dropped output that had had its fail-safe was kept only in memory.

**Fix.** The gateway lists such outputs in `data/dropped`. An override that forbids the fail-safe takes one up again.

**Test.** The story `stop_misses_an_unwritten_limit_after_a_restart`. **Cost.** One small file.

**What is left.** A gateway that has lost its disk or all its work, or has gained the device since, still misses it. The plan would have to list dropped outputs.
