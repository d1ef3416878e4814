# A limited key's deploys kept tags out, and took the grid's rollback away

**Found by** a tester (a model) who wrote none of the code, on release 0.6.0.

| how it showed | cause | fix |
| --- | --- | --- |
| A script deployed a text that was refused after 25 s, again and again. SCADA's tags timed out. | Facts and deploys share one compiler. | A limited key's deploy is first tried by the compiler of shadows, which nothing waits for. Only one that passes joins the queue. |
| After 40 deploys of one program, `rollback --grid` was refused. | Earlier grid models were found among the last 32 deploys of anyone's. | With several programs, the last two deploys of the grid model are kept whatever their age. |

**Cost.** A limited key's deploy is compiled twice, the first time from nothing, and waits for any shadow that is being judged.

**What is left.** A program that is slow to compile and is *accepted* still holds facts up for that long, at each deploy. To stop its compile for a fact would need the compiler to be interrupted.

**Tests.** The stories `a_limited_keys_refused_deploys_keep_scadas_tag_out` and `a_limited_keys_deploys_take_the_grids_rollback_away`; `a_programs_deploys_do_not_use_up_the_grids_rollback`.
