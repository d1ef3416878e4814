# Removing tens of thousands of devices ended their gateway

**How it showed.** A gateway with 48,658 inverters, the most that its assignment allows, was left with a few thousand. Its control thread stalled, and its watchdog ended it.

**Found by** the model that tried the limit on assignments from both sides.

**Cause.** For each device, the gateway searched the list of held devices, and the daemon and the drivers each went through all their outputs.

**Fix.** Each now looks the device up. **Cost.** None.

**Test.** The story `each_limit_of_an_assignment`, which failed before. It is set aside for its size.

**The limit on frames** was tried too, with 3,413 inverters of 200 columns at one gateway. `check` names the frame from 3,414 on. With `--insist` the smaller was deployed, and nothing died, but on three busy cores
its answers came too late and it was not seen under control. So no plan near that limit has been shown to run.
