# Every tool finds a device's feeder in one way

**The problem.** A tester (a model) who wrote none of the code moved a section to another feeder under `switching.rules`, and held that feeder at 0. All devices confirmed it, and the
moved inverter kept its 5 kW. The program knew where the inverter was. Overrides, the console and the historian each read `bus.csv`, in five pieces of code.

**The rule.** A program may mark one static view `topology`. `Feeders` follows a device to its bus and asks that view, or else the grid model.

| option | why not, or what it costs |
| --- | --- |
| A view with a fixed name, such as `on` | Three examples already have an `on` that means something else. |
| Have operators change `bus.csv` with `grid put` | The feeder of a section follows from two switches, and the program already works that out. Two sources would disagree. |
| Put each device's feeder in the plan | Tools also need the devices that the program has no work for. |
| **The reference runs the marked view by itself** | Chosen. It needs no skeleton, and costs nothing in a program that marks none. |

**An override follows a later switching.** The keepers note the last change of a fact that the view could depend on, and treat it as they do a deploy: overrides gain their devices before its plan
goes out. Treating every fact so would have had each wait for a reading of the whole grid.

**A bus that is on no feeder keeps the grid model's.** A crew that opens a section and then holds its feeder at 0 means that section too.

**Test.** The story `override_misses_a_switched_inverter` checks the override, a switching under one, the console's model and sums, and the history.
