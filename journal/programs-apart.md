# Programs meet only at the gateway

**The problem.** Three teams limit the same inverters. In one text they have one lease, one fail-safe and one deploy. A total over the whole grid then joins every feeder
into one scope, so each team's faults become the others'.

## The choice

Each program is checked and planned by itself, and [linking](../docs/teams.md) compares only what they share by name. A site still has one slice,
one manifest and one sequence of revisions, and each part and duty names its program. A test holds that a deploy of one program leaves the others' parts as they were.

| option | why not |
| --- | --- |
| Join the texts, and let `take` merge the rules. | Rules for one output share its mark and its lease, which is the problem. |
| A slice and a manifest for each program. | Delivery, catching up and the permit would each have several orders. A gateway could not tell that it had every program that bounds it. |
| Make one port hold several claims. | Every rule of a port, from the order of cuts to the return to service, is about one plan. |

So at a gateway **each program has a whole port of its own**, which behaves as if it were alone, but whose writes go no further. One function merges their last writes into the output's.
The judges do the same in reverse: each program's claims are judged as a record of that program alone, and one new check says that the equipment held their `take`.

- **To abstain is to claim the loosest of all values.** That is one implied rule, so neither the reference, the circuits nor the wire changed. A fault marks the output as ever.
- **A program that joins** an output in service has until its plan's deadline to make a first claim, so that a deploy costs no fail-safe. After that it counts as its fail-safe.
- **To lose a claim is a loosening,** so a program that leaves counts until the others are on plans as new. Otherwise moving a rule from one program to another would lift its cut for a moment.
- **A claim that is about to end** is given up 50 ms early if the others then give a value. Otherwise the equipment would revert by its own timer between two writes.
- With only `main`, there is one port as before. A site merges from the first named program on, and never goes back.

## What went wrong

| found by | what |
| --- | --- |
| Random programs against the reference | An abstention broke the output's declared range, and so was a fault. |
| The search, seed 300000020 | A new inverter's first write was a fail-safe, because one program spoke a moment before the other. It now waits, unless its value is within the other's fail-safe. |
| A tester (a model) who wrote none of the code | A merged write stands while its value is equal, so it kept an old revision, and `status` called healthy devices behind. |
| The same tester | One program's fail-safe has a lease like a value's when another's is tighter, so it was shown as a rule's, with no alarm. Reports now give the winner's source. |

Of the first 40 seeds 22 failed, and 11 of the next 100. Those were faults of the new judge and of the plant, such as several turns of a gateway at one instant.

## A cap on the whole grid

These are single simulated runs of `curtail-tolerant.rules` on 100 controllers, alone and beside [cap.rules](../examples/teams/cap.rules), whose lease is 30 s and whose pace is 2 s.

| scenario | bytes a second at a gateway, mean | fail-safe | reaction in ms: median, 90%, 99% |
| --- | --- | --- | --- |
| `ordinary-day` | 1,467 | none | 183, 254, 417 |
| `cap-apart` | 2,090 | none | 185, 259, 437 |
| `cap-apart-put` | 2,239 | none | 181, 242, 336 |

**The target of 10% more bytes was missed:** it was 42% on that day's build. In the first 24 s of `cap-apart-blackout`, the rest of the grid was in fail-safe for 0.0005% of the time.
After a cap of 0 was put, the median inverter's limit was halved in 0.8 s, and 99% of them in 2.6 s, so the target of 2 s was missed too. At least one was not halved in the 10 s that were played.
Nothing was run on 300 controllers.

Both were played again after [floors and marks](floors-and-marks.md), for 30 s on 100 controllers with seed 7. A gateway had 1,568 B/s beside the cap, for 1,497 alone, which is 5% more.
The devices that took over 10 s were at dark gateways, or had been cut by just under half when the readings froze. Of those in reach, half were halved in 0.3 s by the first cap and in 1.5 s by the second, and 99% in 2.1 and 2.4 s. So that target is still missed.
A cap that is put joins 52 scopes in a new tree, which waits 1.2 s for any gateway that is dark before it first answers.

## What is not done

- `check` and `explain` sum the programs' costs, but a deploy judges each alone. A sum would walk every gateway at each change.
- Only the seeds from 309,000,000 draw schedules beside several programs. A record with no traces is checked only for the order of its writes.
- The plant counts a program's fail-safe as served while another's fail-safe is tighter. `timing` and the plots read only the first program.
