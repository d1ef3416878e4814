# A new state waited for ever for a gateway that could not get the plan

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** One gateway could send but not receive. A deploy added a timer and a latch that read only their own bus. After 50 s at 1.2 pu, a healthy inverter still had full power. A healthy gateway that restarted stayed in fail-safe.

**Cause.** A plan's commands are put off while it lacks a living gateway, until its deadline. That wait was ended by moving each port off its older plan. A new port has no older plan, and so was never moved.

**Fix.** The wait itself ends at the deadline. Commands that could depend on the missing gateway are still vetted.

**Test.** The story `one_deaf_gateway_stops_new_timers_everywhere`. It costs nothing.
