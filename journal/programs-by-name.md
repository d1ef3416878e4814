# The keepers hold programs by name, and a key can be limited to some

**The problem.** A tester (a model) who wrote none of the code ran three teams' files as one text. A stale file undid a colleague's deploy, one team's shadow replaced
another's, and the market's operator deleted a crew's tag. About sixty places in the keeper, the inspector and the historian took one `Program`.

## What is stored

A deploy used to be a revision, a text and a grid model. It is now a revision and a model, and `Catalogue` has each program's own texts by revision.
What was in force at any revision is each program's last text up to it.

| option | why not |
| --- | --- |
| Each deploy holds every program's text. | A snapshot would carry each text 32 times. One busy team would push the others' rollbacks out. |
| A log or a keeper for each program. | The grid model and the facts are shared, and a site has one manifest, so the saves need one order. |

`Target` says which programs a change is of, and whether it is of the grid model. Staleness, rollbacks, the warning for a repeated request, the history's label and a key's limits all go by it.

**A plain `rollback`.** It could mean the last deploy of anyone, which is what a person at the keyboard may expect, or `main`, which is what an existing script expects. It means `main`,
and its preview asks if another program was deployed last. It takes the grid model back only while there is one program, since otherwise one team's rollback would remove another's devices.

## What the tools run

| option | why not |
| --- | --- |
| Join all texts into one program, with renamed views and a relation for each claim. | It was the first proposal, since no tool would have changed. But two programs may give a table different columns and an input different ranges, so every rule would need rewriting, and `why` would explain a program that no board runs. |
| A list of programs everywhere. | Most callers only ask which facts, tables and devices exist. |

So there are two things. `Programs::overview` is a program with every shared declaration and no rules, for those that only ask. With one program it is that program, so nothing changes for it.
Whatever evaluates rules does so for each program by itself: `why`, `watch`, previews, the historian's reasons and the check for facts that lose their effect.
The risk is a caller that reads the overview's rules and finds none. Those that did were `topology`, the bounds on fail-safes, the restraints that an `--at-least` overrules, and the stop's check.

A wrong guess: a preview at first ignored the missing readings of a program that the change leaves alone. But that program is then at its fail-safe on both sides, which hides the very change that is being previewed.

## A device that loses its last claim

Found by using it on real processes: with `market` left as the only program, 150 inverters stayed at a removed program's fail-safe while `status` said "setpoints at fail-safe: 0".
The check for dropped outputs went by names, and `limit` was still set. A fact can do the same, since a named program claims what its `failsafe` rules cover.

| option | why not |
| --- | --- |
| Require the programs to cover every device between them. | A team could not be deployed first, and the end of a timed fact cannot be refused. |
| Record every claim as it begins. | Each fact would walk every output of the plan. |
| Compare with the slices that the leader has. | They may be of an older revision, and a job must give the same result on any keeper. |

So a job that could narrow a claim first plans what is in force, which costs a warm planner little, and then compares the slices that changed. That is only when `main` does not set the output.
The devices that it finds join the dropped outputs, each with its own revision, and the job plans once more.

The same trial showed that two programs could never change a fact that they share, since each deploy disagreed with the other's text. A deploy can now have several programs.

## Keys

The limits are in the certificate, and the keeper judges each change against them.

| option | why not |
| --- | --- |
| Grants that are saved in the log. | They could be narrowed without a new name. But a restore or a loss of disks would bring old grants back, and each would need the recall that revocations have. |
| A program's key covers the facts that the program declares. | A team could then take over any fact by declaring it. |
| Judge at the API, by the request alone. | A promotion names only a fingerprint, and a plain rollback's target depends on what is in force. |

The role is written `limited administer`, so a release that knows nothing of limits refuses the key, where it would otherwise take it for a full one. Controllers likewise take no revocation that a limited key has signed.

The list is of what is allowed, so a new kind of change is refused until someone thinks about it. Five indirect ways were found by reading each kind:
an `--at-least` override raises every program's limit; any deploy answers a loss, and so puts everyone's old programs and facts in force;
a schedule's `drops_lost` drops other schedules' rows; `--insist` overloads shared boards; and a program's `topology` decides what everyone's overrides cover.

**Not done.** A key does not limit which devices or outputs its program may claim. A program may also declare a fact in a way that blocks another team's later deploy.
