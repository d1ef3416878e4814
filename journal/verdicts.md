# One verdict for each device

## The problem

Testers found nine ways to have the stop confirmed while an inverter ran, and `put tag --wait` said "In force" of an inverter that was unplugged. There were two ideas of "in force".
An override was judged by what the drivers had seen, but only for outputs that an override bounded. A fact was judged by comparing revisions, and nothing asked the equipment.

## What was built

1. **A driver says which write the device has taken** (`Evidence::taken`): the last of which it has given all the sign that it can, with nothing older on its way.
   A Modbus device has no queue, so any poll after the write will do. A client of the socket may have one (`socket/backlog.rs`). An IEEE 2030.5 client has taken a write when it has responded, and posted a reading that began after that.
2. **The gateway gives the standing** (`Port::standing`), against an override's bounds or against what it is writing. Every output is watched now, and each report has its standing, in one byte.
3. **The keepers add what only they know** (`inspect/src/verdict.rs`): whether the gateway has the revision, whether an override keeps the device from what the rules give, and whether the fact's program claims it at all.

## Choices

These were weighed by reasoning, and only the chosen ones were built.

**Comparing the read-back with the last write** is the obvious test, and cannot work. Under `curtail.rules` a limit changes five times a second, so a sound inverter never has the last.
The gateway keeps a *run*: the values of one plan that follow each other within 2 s. A device follows if it has taken a write of that run, and shows a value within it. A new plan ends the run, so the value from before a tag never counts.

**Watching only while someone asks** would cost nothing at rest. But the first look would always say "unknown", which is all that `why` takes, and the historian asks all the time anyway.
So a driver tells its gateway of each change in what a device shows, which is one message within the process for each write.

**Equipment that says nothing back.** To exit with 4 for it, as `stop` does, would fail every script that waits on a write-only switch, for good. So `--wait` waits for the best sign that each device can give:
a read-back if it has one, or else an acknowledgement, or else that its client has read the line. Such a device is never called "in force". It is listed as delivered and not seen, and a power that belies it still gives 4.
That was later taken back: a script that goes by the status took a tag for confirmed, so such a device now [gives 4 too](bugs/put-wait-exits-with-0-for-equipment-that-cannot-be-seen.md).

**Which devices a fact is for.** A plan covers a whole site, so "the plan has changed" took in every neighbour. To run the reference before and after would be exact only for the readings of one moment.
The rules are read instead: if every row that rests on the fact carries its first cell up to an output's device, only the devices that it names count. Otherwise all whose plans changed did, until the ids were [followed through the tables too](bugs/put-wait-for-a-buses-tag-fails-for-a-dead-neighbour.md).

**A count of devices** in a gateway's confirmation took one byte, and the names would take about ten for each device. A digest of the names takes five for each gateway.

## What is left

`watch`, the console's tables and SCADA's points show a setpoint as `rule` from when it is written until its driver gives up on it. They share the driver's status with the verdict, and not its wait.
To mark a value as doubtful until it is seen would make every point of a moving limit flicker. So that is done [only under a long lease](bugs/watch-shows-a-tag-that-the-home-has-not-heard-of.md).
