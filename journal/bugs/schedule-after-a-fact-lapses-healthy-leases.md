# A schedule after a fact lapses healthy leases

Found by a tester (a model) who wrote none of the code, on reading the change that has a schedule's rows wait for an earlier fact. That change caused it.

A pole and its gateway were dead, and their reading was `optional`. A fact was saved, and at once a schedule that raised the limits. About 3 s later the healthy
buses of the whole scope failed safe, in 4 turns of 4. They did not before that change, or if the schedule came 4 s after the fact.

The cause, from reading: once a gateway has such rows, `Outputs::admit` refuses each answer of the old plan that would raise an output, and so renews no lease.
The new plan meanwhile waits to give the dead up, for longer than the lease has left.

The change stays: without it a tagged inverter has full power. Three ways out were weighed, and none was built.

- Renewing the value in force would prolong a setpoint that no fresh cut gives, against promise 2.
- Holding the rows back until the old plan has ended would run the new plan on older rows. If the gateway has missed two saves, that is again a state that was never saved. It would also delay rows that cut.
- Letting the old plan keep the old rows needs a set of rows for each plan, in the gateway and in the judges.

**Fix.** A new plan now [keeps the old one's table](../one-edge-for-all-plans.md), in which the dead have been given up. The story `a_schedule_after_a_fact_lapses_healthy_leases` passed in both of two runs.
