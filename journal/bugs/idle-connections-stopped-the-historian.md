# Idle connections to its metrics port stopped the historian

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row L2 of the list of a79917ef. 1,100 idle connections used up its files, and it recorded nothing.

**The cause.** That port had no limit on connections, and no timeout.

**The fix.** It is served by the API's own loop, with 32 connections at most. The oldest of the address that has most makes way.

**Its test.** `idle_connections_to_an_open_port_make_way_for_new_ones`.

**Its cost.** None.
