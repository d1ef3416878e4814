# A returning gateway obeys two lifts out of order

**How it showed.** While a gateway was cut off, an `--at-least 4` was lifted and then the stop. On its return it wrote 4 kW for 70 ms, after one cut of ten. The rules gave 1 kW.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Each lift waits for a question of its own, and catching up waits for owed pieces but not for owed lifts.

**Not fixed.** The story `returning_gateway_lifts_the_stop_before_an_at_least` shows it.
