# A serial inverter's fail-safe waited 2 s for its identity to be read

**Found by** the check `bad-luck`, in its case `writing_silences`. It was left untraced [at the time](../one-rig.md).

**How it showed.** A SunSpec inverter on a serial line was silent for 9 s while its lease ended. It had its fail-safe 2.2 to 2.4 s after it answered again, and kept its stale setpoint until then.

**Cause.** While it is silent, the driver asks for its controls again and again. The first answer may be a late one to any of those, so no other read is believed for 2 s. That answer names its model, and used to be enough. But the serial number has since come to be read before any write, and that read waited. The drivers' own test had an inverter with no serial number.

**Fix.** A read of another length follows. A unit answers in order, so its answer shows that no late one is left, and the doubt ends.

**Cost.** One more request, only after such a silence.

**Tests.** `reading_a_returning_inverters_serial_number_does_not_hold_its_failsafe_up`, and `bad-luck`'s `writing_silences`.
