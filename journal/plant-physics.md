# A plant for programs with state

The plant had only inverters that obeyed at once, with vars for free. It could not test a capacitor or a tap changer, and
it flattered any program that uses vars. The report gave no peak voltage, and did not say who paid for the control.

## Does it agree with the benchmark's model?

The control-quality targets come from a central model that we do not have. Its first rows need no program, so they test
our physics alone. These are from real processes, in a development build, on a machine with a load of 15 to 20 on 32 cores:

    benches/control-quality --j1 Master_withPV.dss --european Master.dss --local-devices \
        --rows no-control local-curves --inverters quick --controllers 14

| delivered; highest pu | J1, theirs | J1, ours | European, theirs | European, ours |
| --- | --- | --- | --- | --- |
| no control | 100%; 1.102 | 100.0%; 1.1055 | 100%; 1.135 | 100.0%; 1.1353 |
| local curves | 98%; 1.061 | 98.7%; 1.0630 | 67% | 67.4%; 1.0816 |
| `curtail.rules` | 27%, in 97 s | 32.7%; 1.0476, in 43 s (void) | 56% | 54.9%; 1.0971 |

The last row is `--rows curtail` with the importer's own count of controllers. Its J1 run is void, since the plant ran 33 ms
late at p99, and we have not found why it differs from theirs. With slow inverters the European figure is 55.8%. There the
muted inverter's limit is still 28% of its rating lower after 30 s, as the benchmark says it will be.

The European feeder has a rooftop on every home, so nothing is left to chance, and it agrees to the last digit given. On J1
the rooftops are placed at random. Stepping the physics alone, the importer's seeds 1 to 5 give peaks of 1.100 to 1.105 with
no control and 1.061 to 1.063 with the curves, which covers their figures. The benchmark keeps seed 1, the worst of the five.

**Volt-watt ends at 0, not at 20%.** The standard's lower point is the lesser of 20% and the inverter's least power, and both
readings are in use. With 20% the European feeder delivers 70.3%, and with 0 it delivers 67.4%.

**"0.3 s and then 5 s"** could mean two runs, or a wait and then a lag. The benchmark has quick inverters, with a time constant
of 0.3 s, and slow ones that wait 0.3 s and then have one of 5 s. That covers both.

## Decisions

**Old scenarios must not move.** Each reading draws on its device's stream of chance. Had every inverter begun to report its
voltage, the noise of every seed would have changed, and the plant would take half as many readings again at each inverter.
So a new meter runs only if a program of the scenario declares it, or if the plant is live and keeps no record. With the
new physics, `storm.toml` and `sunrise.toml` gave the same readings and writes as 88b231a, byte for byte.

**A table is wired only if it has every column that the physics needs.** Grids already have a `switch.csv` and a
`battery.csv` whose readings are played back, and those must stay out of the physics.

**A regulator and a switch are one thing in the power flow**: a ratio at the end of a line, which is 0 for an open switch.
We wrongly guessed that the 0 would spread down the feeder by itself. Buses further on only decayed toward 0, so their
inverters ran on. The test had its inverters on the switch's own bus, and passed. We saw it in a plot, where the output
faded and should have dropped. Now a bus whose parent is dead is dead, and the test has one more line.

**Measured sun is no new mechanism.** The file becomes a ramp from each row to the next when the scenario is read, so both
plants play it, as does any saved scenario.

**Energy is lost against the lagging sun.** Output follows the sun with a lag. Against the sun itself, a slow inverter that
nobody controls would seem to lose energy at every sunrise. `available_kw` lags in the same way.

**The source's impedance is a line.** Columns in `feeder.csv` would have served the plant, but programs take their gains from
`line.csv`. So an imported feeder has a new root, `infinite_bus`. On J1 its line is 0.16 + 1.60j ohms. `source_pu` is still the
voltage of the feeder head. The true voltage behind the impedance can be over the limit, where no program could lower it.
The price is that in the built-in plant the head sags under load.

## Limits

- A tie cannot close. Feeders are solved one by one, and may be in different processes.
- The OpenDSS plant has no battery, capacitor, regulator or switch that a program can work, and the importer writes none.
- Inverters do not trip on a high voltage, and come back at once after an outage.
- We did not measure what the new physics adds to the plant's CPU time.
