# Who may say that there is no stop

**The problem.** A tester (a model) who wrote none of the code paused the leader and a follower, gave the stop to the third keeper, and let the two resume.
For up to 5 s `overrides`, `status` and the console said that nothing was in force, with no doubt, while the inverter stood at 0.

My first guess was a missing check of leadership. It was there: the resumed leader did confirm its lead with a majority. But any keeper passes a stop on
*unsaved*, so the log cannot show that there is none. The leader learned of it only when its controller's sessions came back. Reading the code showed two more
of the kind. A follower compared revisions with its leader, and an override gets its revision only after any compile. And a status was given before the keeper had
looked at its clock, so a resumed leader's was 14 s old.

| option | why not |
| --- | --- |
| Doubt whenever any keeper is silent. | It is the only wholly true answer. But one dead keeper would leave the SCADA point invalid for days, and a doubt that is always shown is not read. |
| Doubt for 10 s after each election or pause. | It needs no message, but every start and failover would pay the whole time. |
| Take the silence of `UnsavedStop` for a no. | What was queued during a pause looks like a live link. |
| **After each break the leader asks every keeper, with a fresh number, and waits up to 10 s.** | Chosen. With all keepers up it costs one round trip. |

A follower repeats its leader's word, and compares a digest of the overrides with it. The 10 s is twice the longest that the controllers were seen to take. It is
not a proof: a stop that was given only to a keeper in a part of the grid that is cut off stays unknown, and the manual says so.

**What it cost.** The two new messages shifted the random draws of the keepers' tests, and `a_founder_that_cannot_succeed_does_not_hold_up_saves` failed on one seed, with 3.46 s
against 3. That was a race of its own: a member voted for another, and pledged itself to a founding before it heard that the other had won.

| of 4,000 healed cuts | over 2.5 s | over 3 s |
| --- | --- | --- |
| As it was | 27 | 3 |
| No pledge for an election's time after any vote | hundreds | dozens |
| No pledge while the candidate is still heard as the same incarnation | 7 | 0 |

The second failed because the candidate is often the founder.

## The rest of what the control room said falsely

- **A repeated change** was answered "saved" from its record, though its row had ended. The keeper now compares the change with what is in force, so the command line gains it as well as the console.
  The console settles an unknown outcome by looking for its record, and then repeating it. It never repeats one that has no record, since that could save it minutes after the click.
- **`--yes`** skipped the preview, and the revision that binds a deploy came from the preview. So did one whose preview failed. The revision is now read first.
- **Lost saves of a schedule** exist only at gateways. Taking the rows back from those would be the real cure, and is not built. The save that would drop them is refused without consent.
- **Time tags** have no zone. A master's own clock synchronisation is believed, and otherwise UTC and the machine's zone both pass. Checking only UTC would have refused every master that keeps local time.

## Tests that changed

| test | change, and why |
| --- | --- |
| `a_request_is_applied_once_whichever_leader_gets_it` | It wanted the same answer for a put that had been deleted since. It now wants the same revision, and the warning. |
| `a_save_that_only_controllers_have_is_an_alarm_until_the_next` | The next save must now be refused first, and is then sent with consent. |
| The console's "a stop that is sent again after its lift" | It blocks the page's own inquiry, which would otherwise settle the outcome before the lift. |
| The console's tests that discard a draft | They accept the new question. |
