# The search could not see most of the worst bugs

**Found by** testers (models) who wrote none of the code. They found rows V1 to V3, O4, A1 and F1 of the list of `a79917ef` on real processes, after thousands of seeds had passed.

**Cause.** The judge knows nothing of a scenario's purpose. So it lets a value lack a reading for seconds after any outage or change, gives an override 5 s after a gateway's return, waits for every outage to end, and takes a timer's state from its gateway.
And no seed changed a header.

**Fix.** Seeds from 130,000,000 keep their readings still, so the right limit is known throughout. Each draws a grid, an attachment and one of five stories, and demands that no computed limit is above 0 where a voltage, an order or a stop has cut it.
The demands are worked out from the scenario's events, so a seed can be shrunk.

**Not chosen.** Narrowing the judge's own allowances would need the record to say what each host had heard, and when.

**A wrong guess.** Five of the first 50 seeds seemed to show a timer that never ended. The lull's freeze had stopped it.

**Left.** No fault of the simulator makes a gateway deaf, so V2 is caught only by a test of the controller.

**Tests.** `the_first_seeds_with_steady_readings_pass`, and [the planted bugs](t08-planted-bugs.md). The first 500 seeds passed, at 0.4 s each in a debug build. **Cost.** None in the product.
