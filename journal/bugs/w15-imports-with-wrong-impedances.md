# W15 and D8: an import put rooftops on the 115 kV bus, or had wrong impedances, and exited with 0

**How it showed.** With a reactor or a switch before the substation's transformer, the feeder was said to be at 115 kV, and
`--solar-on-primary` put every rooftop there. Apart from that, the importer had a formula for two kinds of transformer, and used one of them for all.

**Impedances.** The choice was more formulas, or none. Each branch now comes from the admittance matrices that OpenDSS solves with: hold the parent bus still,
spread a load over the child's phases, and see how far they move. The table has the error against OpenDSS's own power flow, with a load of 1 kW and then 1 kvar.

| between the buses | formulas | matrices |
| --- | --- | --- |
| two windings: plain, reversed or delta; centre-tapped | 0.0% | 0.0% |
| a 13.2 kV winding on a 12.47 kV bus | 5.6% | 0.0% |
| both windings 15% above their buses | 25% | 0.0% |
| three windings, fed by the second | 26% | 0.1% |
| a bank of 25, 100 and 100 kVA | 33% | 0.0% |
| a line with two phases | 25% | 0.0% |
| an autotransformer | 10^17 ohms | 0.0% |
| open wye to open delta | refused | 0.1% |
| one unearthed single-phase winding | refused | refused, since OpenDSS floats it to 1.33 pu |

Of the public feeders, 3 of IEEE 13's 14 lines change by over 1%, 3 of IEEE 123's 131, none of the European feeder's, and 104 of J1's 3,433. Those that were looked at have
two phases, or are a regulator beside a jumper. Importing J1 takes 3.4 s where it took 1.9.

**The check.** OpenDSS gives the impedance behind any bus from its solution of the whole network, which shares nothing with our walk of the tree. An import is refused
if the sum along a path differs. It caught a mistake at once: the first version read an autotransformer's nodes from its list of buses, and had 2.25 times its impedance.
The series winding returns to a node of the other terminal, which only the element's node numbers show.

A bus with fewer than three phases gets wide limits, 0.7 to 15 times. Its load moves its own phase of the trunk by three times that phase's *self* impedance, and a balanced grid
can hold only the mean. Comparing the drop across each branch under load was rejected on paper, since untransposed lines with uneven loads would be refused.

**The head.** It is now found on the *trunk*, the buses that all power passes through, as the bus after the last step to another voltage. Dead ends do not end the trunk.
A substation with two loaded transformers has no such step, so `--solar-on-primary` no longer asks for the feeder's voltage: it stops at the first bus of 1 kV or more.

**Encoding.** A name that is not UTF-8 is refused with a message, as in a CSV file.

**Tests.** `any_transformer_moves_the_voltage_as_it_does_in_opendss`, `the_feeder_begins_after_its_substation_whatever_comes_before_that` and
`a_model_that_the_grid_would_not_match_is_refused`.
