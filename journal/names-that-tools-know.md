# One list of names, and `as`

**The problem.** Names decided in silence what worked. With devices in a table `home`, the report had no energy. With no `bus.csv`, a disobedient inverter raised no alarm. With
`voltage(inverter)`, the console called every bus unheard. And one program could not read the `power` of both an inverter and a meter. The historian, the inspector, the console and the plant
each had its own literals, and each assumed the table from the input's name.

**Now** `plan::vocabulary` lists the kinds of device with their inputs and outputs, and a test holds the manual's page to it. `Program` says which of its tables and inputs are which. Tools look an
input up by its table and the equipment's name.

## What `as` does

The options were reasoned and not measured.

| on | option | why |
| --- | --- | --- |
| an input | Put the equipment's name in the plan. | No change at the gateway, but `why`, the checkup's ranges, the record and eight places in the judges key on a name that is then not unique. |
| | **Keep the program's name, and add the equipment's.** | Chosen. Only the gateway's lookup of a sensor changes. It is stored after a mark in the name, so other assignments are no longer. |
| an output | The same. | Overrides, drivers, dropped outputs and versions all key on an output's name. One place that was missed would be a stop that misses its device. |
| | **The output takes the new name once it is checked.** | Chosen. A miss is then only a word on a screen. The price is that `watch` and tests say `limit`, and that two tables cannot both have a `limit`. |
| a table | Rename `bus` and `feeder` too. | Gateways and sites come from the grid model before any program, so it is refused. |

A mapping that must be written would have left the reported program broken until its author found the page. So whatever takes a `limit`, and is of no other known kind, is an inverter by default.
I first counted any table with a `power` too. That would add a transformer's meter to the customers' energy, so it applies only to a program with no inverters at all, and never in the plant.

The history's totals picked customers by the table's name. Each row now says what its device is, and a file without that column goes by the name as before.

## Lost energy

The loss was `available - power`, so a hybrid that charged at night lost all that it drew, at `inf` percent. Counting a draw as 0 cures the night, but not a hybrid that charges from its own
panels under a full limit. So the loss is also capped by what the lowest limit of the minute could withhold, unless another output was not 0. The mean limit would be wrong: half a minute at 0
and half at the rating averages to no cut. Taking any negative power for "nothing lost" would be wrong too, since a stopped inverter draws a little for itself.
What a *curtailed* hybrid puts into its battery still counts as lost, since nothing that it reports tells them apart.

## Tests that changed

The historian's test of crashes names its draft files with the new leading dot, and its made-up answers take their new fields' defaults. No expected result changed.
