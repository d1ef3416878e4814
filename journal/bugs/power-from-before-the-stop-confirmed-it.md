# A power from before the stop confirmed it

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A client of the socket read its limit back at once, and its power every five minutes. The stop was confirmed on a power of 0 from before it, while the inverter made 4 kW.

**Cause.** The read-back had to be later than the write, and the power did not. A client's power was dated by its arrival.

**Fix.** A power is dated by when it was taken. A device that gives one, by its driver or by another meter, is not seen until one from after the write agrees. An earlier one can still contradict.

**Test.** `a_power_from_before_a_write_keeps_its_read_back_from_confirming_it`, and the story `a_socket_clients_power_from_before_the_stop_confirms_it`.

**Cost.** Such a device confirms at its next power. A client that ceases to give one confirms nothing for 20 minutes.
