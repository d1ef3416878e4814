# A viewer that read no answers filled the leader's memory

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row L2 of the list of a79917ef. One client asked for 38,000 facts on 100 connections, and read nothing. The leader grew to 1,478 MB, and refused other
operators' puts.

**The cause.** Each answer was built whole and held until it was sent, against no budget and for any time.

**The fix.** Each operator's unsent answers share 64 MiB, and one beyond that gets 503. A connection that takes nothing for 30 s is closed.

**Its test.** `a_caller_gets_no_more_large_answers_until_earlier_ones_have_gone`.

**Its cost.** A client with several very large reads at once may have to ask again.
