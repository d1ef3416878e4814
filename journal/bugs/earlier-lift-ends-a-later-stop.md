# An earlier lift ended a later stop, and the lift of one row ended others

**How it showed.** With both followers paused, an operator pressed Lift, and gave a new stop 4 s later. In 4 tries of 6 both stops were gone
afterwards. Pressing Lift on one of several stops ended them all. This is row O5 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A lift carried only a name, which all stops share, and was judged whenever it arrived. Its client goes on sending it for 30 s.

**Fix.** A lift may name the ids that it ends, and the console and SCADA do. `poletop lift` has seen no list, so each attempt of a request now says in
a header how long ago the first was. A keeper notes on its own monotonic clock when each stop, override and lift was first sent, and a lift spares
those sent after it. A stop goes to every keeper, so the next leader usually knows its time at first hand. Otherwise it goes by the second in which
the stop was saved, and ignores a date in the future, so that a wrong calendar cannot make a stop impossible to lift.

**Weighed and left.** The command line could list the overrides first and send their ids. But with no leader that list takes over 6 s to come, and
then has the later stop in it.

**Cost.** A lift that waits while a new leader takes a stop over from the field may be refused, and must be given again. A request that the network
holds back within one attempt still counts from when it arrives.

**Test.** `a_lift_that_was_held_up_spares_a_stop_given_since`, `a_lift_that_names_one_stop_ends_no_other`, and in the browser "a lift ends its own
row".
