# A halted program's faulty fail-safe lets its inverter go

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A tag on one inverter halts a program whose fail-safe then faults, and another inverter that it held at 3 kW goes to full power.

**Cause,** by that engineer's account. In a halted program a binding that faults gives no row, so the device loses that program's claim.

**Fix.** The faulty fail-safe [overlooks the change](../overlooking-a-change.md), and so keeps its last value.

**Test.** The story [`a_halted_programs_faulty_failsafe_lets_its_inverter_go`](../../testbed/checks/bugs/tests/teams/a_halted_programs_faulty_failsafe_lets_its_inverter_go.py).
