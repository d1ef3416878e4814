# A manual by task

## The problem

A tester (a model) who wrote none of the code tried poletop as a utility's engineer would. It could not follow the sections on `hold` outputs and timers, and found nothing that said whom poletop is for.
The README had 1,900 words, of which over half listed rare bugs. `docs/` had grown to 51,000 words by `wc -w`, since each fix had added its exception to the sentence that it touched. The target was 30,000.

## The options

- **Tighter sentences.** Earlier rounds did that, and it is how the pages became hard to read. It was not tried again.
- **Folders for the tutorial, guides and reference.** Over a hundred comments, tests and messages name a page by its path, so the files stayed where they were, and an index gives the order.
- **One example and its rule on each page, with the rare cases elsewhere.** This was chosen.

## What went where

| | words before | after |
| --- | --- | --- |
| The README | 1,944 | about 780 |
| `docs/`, which now has the known issues too | about 51,000 | about 26,400 |
| The language's main page | 5,850 | about 2,500, with 1,150 more on a page of details |

The saving is not all deletion. About 8,900 words moved, mostly unchanged, to pages beside the code: failover and bands, the drivers' handling of awkward devices, the plant's models, the benchmarks' keys, stored formats and the narrower attacks.
The rest was said twice, is in `--help` or `/openapi.json`, or was a fine point that a command explains when it happens, such as each reason for which a `put` is refused.

The first draft also sent the language's exact rules, the report's keys, the historian's columns and the outstation's limits out of the manual, on the guess that they would not fit. That guess was wrong: the draft had 23,600 words.
Users need those formats, so they came back.

## What made the hard sections readable

`hold` now begins with a capacitor bank and four numbered events, and a timer with a definite-time relay and the times of day. Each exception follows the one failure that it is for. The words *sure*, *dip*, *atom* and *seat* were not needed at all.
No newcomer has read the new pages yet, so that they are easier is the writer's judgment.

## What the checks found

The page on scenarios showed every setting in one file. Run as it stood, that file controlled no inverter, since it gave a program with a 2 s lease a meter that reports every five minutes. Those lines are now comments.
The test of the page on operations takes a file that its last step writes as proof that it found every step, so that step must stay last.

The index of bugs is by component. Its 704 entries were sorted by a model, from their titles alone.
