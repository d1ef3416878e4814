# `status` and `sites` stated a fail-safe that they only presumed

**How it showed.** A gateway that no trusted host could ask went on obeying a revoked one, and `status` counted its setpoint as at
fail-safe. A site that was not heard at all had no missing readings.

**Found by** a tester.

**Cause.** A setpoint that nobody speaks for was counted with the others, and only the readings of sites that were heard were counted.

**Fix.** Both commands say how many are only presumed, and the API has `presumed`. Every reading of a site that is not heard is missing.

**Cost.** One more key in the answer.

**Test.** `a_site_with_no_host_is_unreachable_and_others_say_that_they_miss_it`.
