# A second cluster took a keeper, or the only word of some changes, with it

**Found by** the keepers' random trials of restores, in five of 19,000 seeds.

**How it showed.** After a power cut, former keepers founded a second cluster in the two seconds before they heard any slice. It seated one of today's keepers, whose disk was old or empty, and then ended as it should.

- In 303,093, 303,369, 305,937 and 314,997, a change that only the old disk had was on no disk afterwards, and was not listed as set aside.
- In 317,157 the keepers never had a leader again.

**Causes.** The second cluster did list the change, in its own history. When that log was replaced in turn, only operators' changes were carried over.
And a member left a second cluster only if it had applied the record of a loss. This one had not, so it stood for election for ever, and its tip kept the first cluster from founding.

**Fix.** A replaced log's lines `SET ASIDE` are carried over too, and a keeper tells each log's lines apart. A member that two successors have superseded also leaves once its election is stuck.

**Weighed and left.** A keeper with an abandoned log could refuse to pledge to a founder with a still older one. It cannot always tell that founder from today's, after a restore that heard no controller.

**Tests.** `what_a_second_cluster_has_set_aside_is_listed_by_the_first` and `a_member_of_a_second_cluster_that_has_ended_returns_to_the_first`.

**Cost.** A change that a restore has given a new revision may be listed though the history has it.

**The trials since.** With these fixes and [that of the sixth seed](a-second-restore-left-out-records-in-mid-history.md), none of 20,000 new seeds failed: `KEEPER_SEEDS=400000..420000`.
