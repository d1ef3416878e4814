# A move restarted other devices' ended timers

**How it showed.** A timer's atom read a `kept` state or a schedule of every inverter, and always held. When one inverter was moved, another had full power for the timer's whole 6 s.

**Found by** a tester (a model) who wrote none of the code, on `d05bacee`.

**Cause.** The moved row had no past at its new gateway, so the atom seemed to have only just begun. [The excuse for that](new-state-or-inverter-takes-back-an-ended-timer.md) applied only when the atom changed.

**Fix.** An ended timer overlooks what is unknown until the first answer of *any* new plan. That does not cover an optional row, whose absence is a real dip. So a row that comes with its device brings a past:
a state has had it all along, and a schedule since it began or was saved, whichever is later.

**Test.** The story `a_move_restarts_other_devices_ended_timers`, which has both kinds, required and optional. All four failed. **Cost.** None.
