# D1 to D6 and D9: ordinary inverters, meters and masters were refused

**How it showed.** Imitations of devices in public reports got no reading, no limit, or not even a fail-safe. The driver had only met pysunspec2, which does all that the standard says.

## Where quirks are kept

| option | outcome |
| --- | --- |
| A table by maker and model, from the common model | It serves only the devices in it, and firmware changes quirks. Not built. |
| Settings, such as `function = 6` | Someone must know each of 38,000 inverters. Not built. |
| Learn each from what the device refuses or ignores | Chosen. A device with no quirk gets the same requests as before. |

`sunspec/quirks.rs` lists them, for the log and the probe, and `forms.rs` has a row for each model of measurements. Three general rules do the work.

**A read that is not given is split** (`reader.rs`). Runs of wanted points grow by one point until the device objects. That one rule covers a limit on length, a hole in a model, and a write-only point.
Halving would take fewer requests, but more of them would be ignored, and each of those costs a timeout. Pieces end only between points, since a device may refuse half of one.
Silence counts only if it comes twice while another read is answered. A model that was ever given whole is never split, or a device that refuses reads while it starts would be crippled for good.

Splitting opens two ways to a wrong answer. A value and its scale factor may come from different measurements, so such a factor is read before and after. That misses only one that moves and moves back within a poll.
And registers from a new set of pieces, or another model, differ from the last though the device is frozen, so the comparison then starts again.

**A point that cannot be read holds what it last acknowledged** (`control/unshown.rs`), and is written again every 2 s. So the steps that keep a timer on every computed value are unchanged.
Such an inverter gives no `limit_kw`, since after an unseen reboot that would be false. An unreadable timer is written too, and left out only if that is refused.

**A write that is not taken is tried the other way** (`functions.rs`): point by point, and then with function 6. A point of two registers goes by function 6 only if its high word stays, since half a change of sign is 65,000 vars.

## Smaller choices

- To try all three bases after a silence would treble what a dead device costs its line. A search ends at the first silence, and every second one begins elsewhere.
- A control stays in the model where it was first found. A limit left behind in the other would go on acting.
- A SolarEdge lists the house's meter after the inverter. To fall back on it would give the house's power as the inverter's, so a unit with an inverter is never read as a meter.
- A meter's voltage is signed, and one in pysunspec2's issue 48 lets 399 V run over to a negative number. It is read as unsigned.

## IEC 104

Against the standard, answers to an interrogation or a read lacked the request's originator and its mark of a test. Clock synchronisation, tests, counter interrogation and commands with time tags were refused as unknown types,
though many masters send the first three at each connection. A time tag is not checked, since it has no time zone, and nothing else here rests on synchronised clocks. Scaled and normalised setpoints are still refused: their scale is a guess.
In Modbus only unit 0 was amiss.

## `init`

A switch's columns `near` and `far` are not named for a table, so `init` could not place it. It now follows any cell that names a row, buses first. A wrong guess costs only a folder that nobody runs.

With two substations, five keepers are split three and two, so one fire can stop all saves.

| option | outcome |
| --- | --- |
| Another split of substation controllers | Any odd number has a majority in one building. With an even number, a fire at either stops saves. |
| Make a pole the fifth, by default | It survives either fire. But whoever steals that board, up a pole in a street, can then run any program anywhere, and it needs the larger binary and the memory to compile. |
| Say so, and let `--keepers` name the pole | Chosen. Only the utility knows whether it has a third place that is safe. |

## D7, D8 and D10

These were fixed with [W16](w16-a-column-or-file-was-ignored.md), [W15](w15-imports-with-wrong-impedances.md) and the console's wrong answers.
