# One administrator's deploy undid another's

**The problem.** A draft in the console began from the program in force. Someone else deployed, and the draft was then deployed over that. The command line
did look at `status` again after its question, but on the client, so two deploys that were sent together both passed.

**The fix.** A deploy, a rollback or a promotion may have `based_on`, and the leader refuses it if its last deploy is newer. It is judged on the
ledger as it will be after all that is proposed, so of two that come together one is saved. The client's own check is gone. The field is left out of a
statement when it is absent, so old signatures and clients are as they were.

| choice | other option | why |
| --- | --- | --- |
| Any revision may be named, and only deploys count. | Any change counts. | With SCADA, facts change every few seconds, and no deploy would ever pass. |
| A deploy of the same text counts too. | Compare the texts. | A bare `rollback` means something else after any deploy. |
| Puts and deletes name none. | Every change does. | A stop must not be refused because someone has added an inverter. A delete names its row instead. |
| A preview that is not current names none. | Name its revision. | A stale keeper would then block `rollback --yes`. |

**A trap.** After an unknown outcome the command is repeated with `--id`. Its preview may by then show the very deploy that it saved, or there is
no preview, so its statement differs, and the keepers would have answered "that id has been used for another change": a refusal of what was saved. Taking the
field from the history was the first idea, but it races with a save that is still on its way. So two statements under one id are the same request if they differ only in `based_on` and
`shelve`, for the leader and for the client's witness alike (`Change::is_repeated`).

**A sibling.** A stale draft could go round by way of the shadow. The console does not store an overtaken draft as the shadow, and promoting a shadow that is older than the
program in force needs confirming.

**What is left.** A file on disk does not say what it was made from. Without `--based-on`, the command line shows the diff against the program in force, and that is all.

**Tests.** `stale.rs` of the keepers, `a_change_of_program_names_the_revision_that_its_preview_showed`, and "a draft is refused if another deploy has come" in Chromium.

**Found by a tester.** When another deploy replaced the text in an open editor, Ctrl+Z undid that. The older program then stood as a draft of the new revision, and was saved. The editor now forgets its history
whenever its text is replaced.
