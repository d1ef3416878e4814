# A change must name each tag that it ends

## The problem

One flag answered two questions: whether a large effect is meant, and whether a crew's tag may lose its effect. Every script
that deploys has `--yes` for the first, and so had answered the second before the tag existed. A review of the manual found it.

## Options

None was measured.

| Option | Why not |
| --- | --- |
| `--yes` covers nothing that the keepers would refuse as shelved. | A grid model that drops its own `ceiling` row, or undoes a patch, would need names too. Operators would learn to list them all. |
| The command objects, from its preview. | With `--yes` the preview has 5 s, a grid's deploy has none, and a tag may be put after it. |
| `*` stops covering operators' rows. | In the API it is already an explicit choice, and programs that send it would break. |
| **The keepers tell orders from the rest.** | Chosen. |

An *order* is what an operator saved to hold devices: a put row, a schedule's rows, an override. `--yes` sends the name
`(all but orders)`, which no fact can have, and `--shelve NAME` adds one name. The command refuses `*`. A person who answers the
question has been shown each name, as before.

The keepers judge by the programs' text. A rule that still reads a tag and no longer wins shows only on live readings, so there
the command objects, from the preview's `released`. To name the fact, the preview runs the old program once more without each fact
that has puts, and only when some setpoint is let go.

## A rule that still reads a tag

That last check failed three ways: a grid model has no preview, a preview may come too late, and it sees nothing while another rule cuts
the same inverter. So the keepers now judge that too (`job/releasing.rs`), by `restraints` of the reference, which needs no reading.
A device is *let go* if operators' rows held it, it is still claimed, nothing holds it as tightly afterwards, and one of these is so:

- the fact no longer holds it;
- it was held at 0, and may now run;
- its new bound is no tighter than one that a rule without such facts always gives.

To ask about *any* looser bound was rejected. With `limit(I, R * Share) if cap(I, Share)`, each nightly model that corrects a rating would need `--shelve cap`.

**Cost.** Nothing unless a fact with put rows bears on an output, and the program or a row that it reads changes. Then only
the pieces with such rows are run, found by the planner's own index. A grid model that moves a device out from under a put row now needs `--shelve`.

At first one `grid put` on a tagged feeder took 4 s, and not 0.13 s (200,000 inverters, a busy machine). I blamed a second index of the grid, and borrowing the planner's gained
nothing that showed. A profile found the cause: without its readings, an unfolded rule paired each inverter with every two buses. An atom that binds nothing of use is now only a test,
and only rules that read a wanted fact are run. It takes 0.2 to 0.3 s, and 0.6 s on a feeder that also has a put `ceiling`.

**A wrong guess.** I first took an analysis that gives up for a loss. But it gives up on every fact that moves a state, and a test rightly deploys such a program.

## What is left

- If no preview comes in time, a tag that acts through a state, or whose value readings decide, can be let go on `--yes`.
- `override --at-least --yes` is as it was. That flag has no other use, so no script has it for another reason.
- `restore --yes` has its own list of what it undoes.
