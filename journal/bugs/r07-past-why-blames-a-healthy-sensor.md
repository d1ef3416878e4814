# R7: `why --at` blamed a healthy sensor, and answered for a time when the gateway was dead

**How it showed.** One sensor was silent, and another's gateway restarted later and forgot that minute. `why` blamed the second. And of a
time four seconds before a gateway started, it said that the inverter was free to produce, when it was at its fail-safe.

**Found by** a review.

**Cause.** The historian explained each batch of pages by itself, and took a page that it lacked for a missing reading. So the cause, the rule
and the feeder's peak all depended on which pages came together. A row had only its minute's time, and not its own start.

**Fix.** A reading is blamed only on its own gateway's word: it was missing, or no host served the gateway, which each period now says. With no
page, whatever could rest on the reading is "not known". The pages of the last 71 minutes are kept on disk, and a late page has its whole minute
explained again. Rows say when they began and for how long the setpoint was watched, and `why` calls the rest a gap.

**Cost.** A period has one more byte, so gateways and the historian must be upgraded together. The files have three more columns, and older files are still
read. A file of setpoints can now be replaced. Each batch writes one more file, and a late one repeats its minute's run of the reference. Neither was timed.

**Test.** `tests::accounts` in the historian. `past_why_blames_a_healthy_sensor` and `past_why_answers_for_a_time_when_the_gateway_was_dead` both say OK.
