# A leader whose successor was down gave no permits, and could not see the grid

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** On a79917ef, `keeper replace` named the leader and a board that was down. A gateway that restarted then stayed in fail-safe, and `status` called
healthy sites unreachable.

**The cause.** Controllers serve only the keepers that the slices name. The leader rightly kept its seat, but it kept the lead too.

**The fix.** After 3 s it steps out, if the named keepers that answer can elect one of themselves, and comes back as a follower. If they are too few it goes on leading,
so that changes are saved, and the fault remains meanwhile.

**Its test.** `a_leader_whose_successor_is_down_keeps_its_seat_but_not_the_lead`.

**Its cost.** One election, of about 3 s.
