# A gateway's alarm cleared when it moved, and one that died with its pole was said to answer

**How it showed.** A deploy gave a dead gateway's bus to another pole, and its alarm was logged as cleared. When a pole and its only gateway died together, an alarm said that the gateway's history was not being fetched.

**Found by** a tester and the outside check.

**Cause.** The alarm's key had the site in it. A gateway that nobody could ask was not among the silent, and so was taken to answer.

**Fix.** The key is the gateway's name alone. The gateways of a site that no host serves count as not heard. [A later fix](n-gateway-lost-with-its-pole.md) gave them alarms.

**Cost.** The key of such an alarm has changed in the API. Those in an earlier build's log are read as the new ones (`a_gateways_alarm_that_an_earlier_build_raised_is_the_same_alarm`).

**Test.** `a_gateways_alarm_outlasts_its_move_and_the_loss_of_its_site_and_it_is_not_then_taken_to_answer`.
