# Guarded deploys

**The problem.** A one-character slip could turn off every inverter, and `deploy` answered only "Saved".

**Where the effect is worked out.** The shadow comparison already ran two programs on the same readings, so the first idea was for
`deploy` to store a shadow, compare, and promote. That would overwrite someone's shadow, add to the history, and could not show a
rollback or a new grid model. So a keeper applies the change to a copy of its ledger, with the code that judges real changes, and
compares. `--leave` and the fingerprint of a promotion then needed no code of their own. It does not make the plan, which is
the slow part. The price is that a refusal for cost comes after the question.

**Who insists.** The keepers could refuse a large change that lacks a signed `yes`. But readings differ from one keeper and moment to
the next, and a save would wait for every pole. The guard is against slips by someone who may deploy anyway, so it is in the command
and the console. A scenario uses the API, and so is not asked.

**What is large.** No single measure would do. The thresholds are a judgement, and the cases are unit tests in `preview.rs`.

| measure | what it misses |
| --- | --- |
| Setpoints that differ | Nothing, but a change from 4 to 3.9 kW moves all 150, and people would learn to say yes. |
| The change in the total | Half going up while half go down. |
| All moves, as a share of the total | One feeder turned off, in a grid of a thousand. |
| Setpoints that move far | One solar farm among 150 roofs. |

We use the last two together. None of it knows what a kW is: the unit is the name of the output's column.

**When it cannot tell.** A preview that fails counts as large, or the costliest programs would be the least guarded. With `--yes` it
gets 5 s, so that it cannot hold up a rollback. With no live readings nothing is asked, as when a cluster is being set up. That
leaves a gap: a change between two programs that read no input, or one made while the keeper hears no pole, is not asked about.

**Cost.** On the village a whole `deploy`, with its preview, took about 40 ms over perfect links (a debug build, on a busy machine).
A silent site adds up to 2.5 s. It was not measured on Lakeshore, where the keeper must first compile the plan in force.
