# `init`, run again on a grid with no addresses, pointed everything at loopback

**How it showed.** It exited with 0, and every profile and configuration then named `127.0.0.1`.

**Found by** a tester.

**Cause.** It kept only the ports of the last run.

**Fix.** It keeps the addresses whole. A new controller with none is refused, unless all the others are on this machine.

**Cost.** None.

**Test.** `a_second_run_with_no_addresses_keeps_those_of_the_first`. The first case passes.
