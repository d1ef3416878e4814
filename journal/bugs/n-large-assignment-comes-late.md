# A large assignment came too late over a poor link

**How it showed.** With 3,000 inverters on one gateway, at 195 ms and 3% loss, a fact took up to 5.6 s to be in force, and the feeder failed
safe meanwhile.

**Found by** a tester.

**Cause.** The fix for C4 fetches a long message a window at a time. The window grew by four pieces, and one lost piece halved it.

**Fix.** It doubles, and a loss of up to an eighth of it is not taken for a full link.

**Cost.** A long message still takes more round trips than when it was sent all at once: about seven for 130 pieces at that loss, where the
first fix took thirteen.

**Test.** `a_few_stray_losses_do_not_slow_a_long_message_much`. The first case passes, with each fact in force within 2.7 to 4.3 s.
