# `--based-on` and `restore` undid a colleague's change unasked

**Found by** testers (models) who wrote none of the code, on release 0.6.0.

| how it showed | cause | fix |
| --- | --- | --- |
| A grid model that was deployed `--based-on` a revision undid a later `grid put`. | Patches were left out of that check, since they outlast a rollback and a program's deploy. They do not outlast a whole new model. | A deploy with a model of its own is refused if any patch is later than its base. |
| After 1,000 changes, `restore` found nothing to ask about, was refused for ever, and with `--yes` lifted a cap that it never named. | It read one page of the history. | It reads back as far as the backup. |

**Cost.** A restore of an old backup reads all the history since.

**Tests.** The stories `based_on_undoes_a_colleagues_grid_put` and `restore_does_not_list_what_it_undoes_after_a_thousand_changes`; `a_whole_model_that_was_made_before_a_patch_is_refused_with_any_consent`.
