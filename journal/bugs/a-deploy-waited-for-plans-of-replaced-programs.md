# A deploy waited for the plans of programs that it replaced

**How it showed.** In seed 110000005, 25 requests pile up while every keeper is down, and are then saved within a second, on harsh links. About one draw in six converged late, by up to 1.1 s.

**Cause.** Some of the saves replace a row that an earlier one put, so the queue gave [each a plan of its own](a-brief-fact-was-never-in-force.md). Four plans began within 2.3 s, each of another program, and so each with a new tree.
Their notes and mirrors overfilled one pole's link, at 42 kB/s into 32. It lost its last slice three times, and had it 2.7 s after the change had begun. The two plans in the middle were of programs that had already been replaced.

**Fix.** A deploy merges the batches that wait before it, unless their program has a state or a `hold` output. Only there can a brief value have a lasting effect, and the leader already goes by that when it holds a save back.

| seed 110000005, 12 draws | late | least to spare | median |
| --- | --- | --- | --- |
| before | 2 | -1,117 ms | 1,420 ms |
| after | 0 | 1,150 ms | 2,460 ms |

**Cost.** Under a program with only leased outputs, a fact that is put and at once deleted may never be in force if a deploy follows within a second or two.

**Options that were not built.**

| | why not |
| --- | --- |
| Give no brief value a plan, unless the program has a state or a `hold` output. | A leased output shows a brief fact today, and `a_brief_fact_amid_saves_comes_into_force` holds it to that. |
| Deliver the next change during the last one's rest. | A save that came meanwhile could not join it, and would wait for two rests. |

**Test.** `a_deploy_waits_for_the_brief_values_before_it_only_if_they_could_have_a_lasting_effect`.
