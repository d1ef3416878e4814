# No alarm for a voltage or a power that the program did not declare

**How it showed.** Under a program that read only voltages, an inverter produced four times its limit and `alarms` said that there were
none. So did a bus at 0.85 pu under one that read only powers.

**Found by** a tester.

**Cause.** The historian looked at the program's own inputs alone.

**Fix.** It asks for `voltage(bus; pu)` and `power(inverter; kw)` as well, with `undeclared=true`.

**Cost.** With such a program, each look also asks the gateways that have no work.

**Test.** `voltages_that_the_program_does_not_declare_are_given_to_those_who_ask`. The first case says OK.
