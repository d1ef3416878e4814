# One edge for all plans

**The problem.** A plan's name was a hash of all of it, and named every edge. So each change ran two trees side by side. And a gateway that could send but not receive was alive and lacked the new plan,
which failed its whole scope safe: 29,231 inverter-seconds in a minute, on a grid of 600 under a total.

## The rules

1. **An edge belongs to a tree,** which is named by its shape: sites, gateways, timing and program. A change that keeps the shape keeps each table, edge, band and floor.
2. **A node's shares are named by their content:** the steps that its fields depend on, its inputs, and the names of all below. A frame counts under every plan that expects that name.
3. **While several plans are in use, one frame has the others inside it.** All are made from one table. Going up, plans with one name share one frame.
4. **A gateway that may lack a plan adds its bare readings,** and a host runs its new circuit for it.
5. **If neither counts, a new plan may renew or tighten the old one's value,** and loosens nothing.

## Options

| option | why not |
| --- | --- |
| Run one plan at a time, which the root chooses, or switch in two phases. | One site that lacks the plan would hold back every other, or be left out. |
| Name shares by the last revision that changed them. | After a restore, two plans can have one revision. An answer's revision has two bytes of its plan's name for the same reason. |
| Have the compiler lift each comparison with a fact above the gateways. | That helps only some facts, and no deploy. Bare readings cover both. |
| Hold the old value while a gateway lacks the plan. | No fresh cut of the new plan gives it. |
| Tell no host that a gateway has taken a plan, since its frames show that. | A test of a restart failed. The first host is still told. |

## Attacks on the rules

- **Constants that differ only on the way down** change no name, and each plan has its own answer. Of 60 random programs and their changes, 22,769 gateways kept their names and 3,359 did not. None that kept its name gave other shares.
- **A timer's past, and a schedule's shared rows,** belong to one plan. A scope that has either gets new names with each plan, and no host stands in for its gateways.
- **A revocation** begins a new generation of revisions, and no frame counts across it.
- **Proofs of order** hold only while readings come by the same lanes, so a gateway compares those too.

Three holes were found only after the change had landed.

- A frame inside another was dated from the outer one. A clock may stand still between their readings, so each now has its own age.
- A host that stood in for a gateway used its held readings under a longer lease.
- A deaf gateway that was owed a schedule [was taken for dead](bugs/a-deaf-gateway-fed-a-replaced-schedule.md). That was older than this change.

## Figures

The study's four deaf gateways now cost 0 inverter-seconds in simulation, as do the two that were also run on real processes. These are for 40 simulated controllers, above what a calm grid sends.

| change | packets, before | after | bytes for each gateway, before | after |
| --- | --- | --- | --- | --- |
| a deploy of a margin | 18,370 | 8,658 | 2,564 | 1,004 |
| a deploy of a threshold | 18,370 | 7,628 | 2,560 | 1,013 |
| a fact of one feeder | 1,679 | 1,568 | 502 | 263 |
| a fact of the whole grid | 21,265 | 6,872 | 3,253 | 1,209 |

The busiest second fell from about 15,000 packets to 10,000. About half of what is left delivers slices. A calm grid sent about 6% more, in a build that had other changes too.

## What is left

- A fact sends a gateway whose circuit it leaves alone an abridged assignment of about 420 bytes: the manifest, its seal and a proof.
- A change of a tree's shape still runs two trees, so the messages and waits for that case stay. The code grew.
- A gateway that is moved to a dark area reaches no host of the new tree, and still costs the others what they would loosen.
