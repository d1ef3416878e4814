# Another team's range or state had a crew's override or tag refused

**Found by** a tester (a model) who wrote none of the code, on release 0.6.0. A limited key declared `limit` as `1..10`, and an override of 0 was refused everywhere. It declared a state called `tag`, and no crew could put the fact `tag`.

**Cause.** The keepers judged both by a merged program. That took each column from the first program by name, and took its own name from the last. A named program finds its states without its name in front, so the merged program took `tag` for `market.tag`.

**Fix.** [What is shared](../what-programs-share.md) no longer depends on names. A range there is as wide as all the programs' together, and it has a name that no program can have.

**Cost.** A team that declares no range takes away the other's guard against a mistyped override.

**Tests.** The stories `one_teams_range_has_a_crews_override_refused` and `one_teams_state_hides_anothers_fact_and_its_tag_is_refused`; `another_programs_state_or_range_refuses_no_put_and_no_override`.
