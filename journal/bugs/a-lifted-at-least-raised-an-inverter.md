# A lifted `--at-least` raised an inverter as the stop ended

**Found by** two testers (models) who wrote none of the code.

**How it showed.** An `--at-least 4` was held down by the stop. While the gateway was cut off, that was lifted, and then the stop. On its return the inverter had 4 kW for 70 ms, after 1 cut of 10.
The first report had no script, and said only that a lifted `--at-least` stayed in force with one link cut. Each single link of five small layouts was cut in turn, with that override alone, and no lift took over 2.4 s.

**Cause.** Each lift waited for its own question, and a reply did not wait for lifts that the asker was owed.

**Fix.** A reply waits for those too. And the lift of an upper bound waits while the gateway has a waiting lift of a lower bound above it. They are then taken together, with no write between.

**Tests.** `the_lift_of_a_stop_does_not_overtake_that_of_an_at_least`, and the story `returning_gateway_lifts_the_stop_before_an_at_least`.

**Cost.** Such a lift can take a round trip to the leader more.

**What is left.** A host that has restarted owes a gateway no lift until that has shown it the piece.
