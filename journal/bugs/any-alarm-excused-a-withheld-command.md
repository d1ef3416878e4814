# Any alarm excused a withheld command

**Found by** a tester (a model) who wrote none of the code, by reading the judge. It is row J1 of the list of `a79917ef`.

**How it showed.** A gateway that raised an alarm for every `hold` command, and sent none, would have passed.

**Cause.** The judge took the gateway's own alarm as proof that it could not know what had been sent.

**Fix.** The record must show the cause: between the device's last write and the alarm, its gateway has restarted or the device has changed gateway.

**Test.** `a_command_that_is_not_sent_is_excused_only_by_an_alarm_for_it`, which now also tries a restart that is too early, too late, or another gateway's, and a move that comes too late. **Cost.** None in the product.
