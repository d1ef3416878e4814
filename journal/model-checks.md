# Testing and model-checking the gateway and the edge

The gateway and the edge were written with almost no tests of their own. Someone who had not written them read them, wrote a test
for each rule, and put the real code into three `stateright` models. `cargo test -p poletop-gateway -p poletop-protocol -p poletop-controller`
runs all of it, with no simulator, in about 5 s.

## What was wrong

All but the last were suspected in reading. The first seven were each seen to fail as a test before the fix.

| what happened | the rule now |
| --- | --- |
| **A revision fell.** A gateway restarted on an old disk while its hosts still ran the old plan, and that plan's answer was written first. | Until a start may write, each output's floor is its newest duty's revision. |
| **A revision fell.** A gateway restarted on an old or empty disk, and reached only a host with an old slice. | The boot record holds a revision too. See below. |
| **A value never lapsed.** An output was declared `hold`, a deploy gave it a fail-safe, and no answer came. | The gateway writes the fail-safe whenever no lease of the last write will. |
| A `kept` state that a program had dropped or clamped came back with its old row after a restart. | The rows are saved in the same edition as the assignment. |
| One sample that was dated in the future silenced its sensor until that time. | A sample far ahead does not hold back those that follow. |
| **Two hosts took turns, at every frame,** if each lacked a different gateway, since their counts of news then differ for good. A frame from before a gateway's restart also came back with any note from its host. | A higher count wins only while the other frame's readings could have missed it. After that, freshness and rank decide. |
| Two frames of exactly one age took turns while the first host was suspect. | A worse host must be strictly fresher. |
| A thief could show a gateway a later revocation and not its own. Hosts skipped as many as the gateway said it knew, so it never learned the thief's, and refused every honest assignment. | A host sends all the revocations if the gateway lacks any. |
| `verify` took a gateway's word for any reading that it called its own state. It never checked the age or the plan of a command to a state. | It takes that word only for states and clocks, and checks both. |
| `poletop revoke controller/p3` passed for a gateway's name, and left `p3` at large. | It is refused. |
| In the first form of the fix for revisions, a start counted its record's two copies, waited for a newer assignment, and wrote after it knew that one was gone. The model found that, in 20 steps and three starts. | Copies are counted only when a write could follow. |

**Keeping the revision.** One option was to write nothing while any host speaks of a newer slice. A stolen host could then stop a gateway
for ever, and a stale host speaks of nothing. We put the revision in the boot record, which only the gateway can make. It costs one
check-in with each host whenever a gateway's plan changes, alongside the new tree's first answer. That cost was not measured.

## The models

The states hold the real `Outputs`, `Boots`, `Hosts` and `Belief`. The few lines that call them are repeated in the models, so
`Leaf` and `Edge` themselves are only tested. Add `-- --nocapture` to see these counts, which move a little as the code does.

| model | bounds | states | properties |
| --- | --- | --- | --- |
| `gateway/src/models/answers.rs` | One output, two plans of any kind, 3 s, four writes, any answer at any time | 8,874 | Versions rise. Revisions never fall. Nothing in force is written again. Nothing outlives its readings. |
| `gateway/src/models/restarts.rs` | Two hosts, two revisions, two starts, lost replies, one lost disk at a time | 21,002 | Versions rise, and revisions never fall. |
| the same with `GATEWAY_STARTS=3` | Three starts; about 12 s | 181,777 | The same. |
| The old edge's, since [replaced](twins.md) by `protocol/src/edge/tests/choice.rs` | Two hosts and four steps; three hosts and three | 64,074; 289,009 | No going back to before believed news. It settles with no new frames. A stale frame gives way to the freshest. |

Each model has flaws that are required to fail, ten in all. We also broke the real code by hand, once for each row:

| taken out | what the models said |
| --- | --- |
| An output's floor | revisions fall |
| Renewing in place of writing | a value is written again |
| The fail-safe after a held value | a value outlives its readings |
| The second place for the boot record | versions fall |
| Waiting for an assignment as new as the record | revisions fall |
| The limit on how long a higher count wins | it goes back |
| "Strictly" in "strictly fresher" | it does not settle |

**Two wrong guesses.** The model of restarts first allowed one lost disk between any two writes, and failed: two losses can fall on either
side of one write. It now allows the next loss only once there are two copies again. And we thought that the new rule of belief was an
order. With three hosts it is not, as the first limit below says.

Five fuzz targets ran for 40 to 60 s each and found nothing: `edge` (323,766 inputs), `assignment` (736,552), `rows` (106,616), `slice` (117,905)
and `datagrams` (4,157). That is far too short for the last, which plays a whole small grid for each input.

## Limits that remain

- Just after a gateway restarts, the frames of three awake hosts can beat each other in a circle. That ends when the old one is stale.
- Two awake hosts that lack different gateways can still alternate, if each in turn is 300 ms fresher than the other.
- A new program does not count as a jump for a state whose declaration is unchanged, though the language says that it does. A gateway cannot
  tell a new program from a new fact, and a jump at each fact could starve its timers. One reading still causes at most one jump.
- A revocation does not undo what a thief put in a state, in a `hold` output, or in an output that no honest program drives.
- `verify` judges each command to a state, but not that the state then moved as it was told.

## The history that was not whole

`long_life` failed once under load, with records missing after the leader's disk was wiped. A keeper with a new disk votes again at once,
and copies its archive back in the background. `status` showed it as following meanwhile. So the test, like any operator who replaces
disks in turn, could wipe the last whole copy.

We delayed syncs with a preloaded library, which is not in the repository. Delaying all of them by 40 ms, or sharing one core, gave no failure
in six runs. Delaying only the archive's, by 20 to 100 ms, gave the same failure once in 11 runs. That run did not say which records were
missing, **so the cause is inferred from the code, and not proved**. The test now says.

A keeper now tells the others while its archive is not whole, and `status` lists it as recovering until then. The test waits on that
already, and its conditions are unchanged. With the archive's syncs delayed by 30 to 75 ms it then passed 16 runs of 16, which is too few to be sure.
Not voting until the archive is back was the other option. A restart would then again take longer with age.
