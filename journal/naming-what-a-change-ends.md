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

## What is left

- If no preview comes in time, that last case passes on `--yes`.
- `override --at-least --yes` is as it was. That flag has no other use, so no script has it for another reason.
- `restore --yes` has its own list of what it undoes.
