# One program's fault had another team's tag refused

**Found by** a tester (a model) who wrote none of the code. It was known before release 0.6.0, and its warning had been dropped from the manual.
A limited key's program divided by the number of its untagged inverters. When a crew tagged the last of them, the `put` was refused, and the inverter ran on.

**Cause.** All programs are compiled together, and a fault in any static rule refuses the change.

## Options

| | why not, or why |
| --- | --- |
| Refuse at its deploy a program that *could* fault on another's fact | Nearly any arithmetic could, and programs in force do. |
| Remove the faulty program | That loosens every device that it was holding. |
| Let it go on with the rows that it last accepted | It would ignore every later tag too, while `put` said "Saved". It also needs a second copy of the facts, which every tool must know of. |
| Keep a table of its last fail-safes | The same for later tags, and a new stored form. |
| **Halt it: run it with faults ignored, and never above its fail-safes** | Chosen. Tags, schedules and trips still bound it, whether old or new. |

**Fix.** If a change of facts is refused with a place in a named program's text, and a program that still runs reads that fact, the job tries it again with the first one halted. If that compiles, the leader saves the halt as a deploy of its own, and judges the request again.
A halted text is the same text with one comment at its end, so the inspector, the historian and a backup need nothing new. `halting.rs` in the language gives that its meaning:

- A static binding that faults gives no row, unless a fail-safe, a state or a `hold` output rests on it. Then it is still an error.
- Under a `take`, each fail-safe rule is an ordinary rule too. A missing row can then loosen nothing beyond the fail-safe, and the other rules go on tightening.
- A leased output with no `take` gets no value.

After each change, when no request waits, the leader tries the plain text again. A rollback and `--based-on` pass over both kinds of deploy.

**What was left** until a halt was [made another way](../overlooking-a-change.md). `main` is never halted, since a mistyped fact would then fail the whole grid safe where it is now refused. A fault behind a fail-safe, a state or a `hold` output still refuses the change, as do two fail-safes that disagree, a sum that overflows and a view that outgrows its limit. So a limited key that means harm can still have a tag refused. That is loud, and an override or `remove` answers it. To cure it, each claim's last fail-safe would have to be stored.

**What I got wrong.** My first halt ignored every static fault, and turned off every `next` rule and `hold` command. A tester then showed that it [dropped a claim with its tags](the-last-tag-on-a-feeder-halts-its-program-and-starts-the-tagged-inverters.md), [missed a trip](a-limited-keys-fact-halts-another-teams-trip.md) and [repeated a command](a-halt-and-a-resume-repeat-a-command-to-a-switch.md). Each is worse than a refusal, so the halt was narrowed.

**Cost.** The put that halts a program takes four compiles in place of one. While it is halted, each change costs one more, which fails. A slip in a shared fact can now fail a named program's devices safe, with a warning, where it was refused.

**Tests.** The story `a_limited_keys_fault_has_a_crews_tag_refused`; `a_program_that_faults_on_anothers_fact_is_halted_until_it_can_run_again`; `a_fact_that_only_the_faulty_program_reads_is_refused`.
