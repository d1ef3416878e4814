# An outstation refuses to turn off what its twin has turned on

**How it showed.** Two had one profile. After an off at the first and an on at the second, each off at the first was refused. For toggles, `2a212cb3` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. It remembers that its last command was an off. That guard also keeps one twin's scans from undoing the other's on.

**Fix.** Whose a row is no longer depends on the last command. The id of each of an outstation's requests begins with `scada-`, and the history keeps it. So a row
that bears the outstation's name and that it does not remember is looked up there, which tells a twin from an operator who shares the profile. A stop already names its point in its reason.

That alone let an off which had lain unread at a paused outstation lift the stop that its master had since given through the twin. So after an off, the next ends only what this outstation had found before it arrived.

**Cost.** The first off after a twin's on is refused, and must be sent again. Two masters that disagree undo each other through two outstations, as they always did through one. Outstations with profiles of their own stay apart.

**Test.** `an_off_ends_what_was_turned_on_through_a_twin_once_it_is_known_to_be_the_later`, and the story `outstation_refuses_the_off_of_its_twins_on`, in `testbed/checks/bugs`.
