# A gateway's frames were filed under a start that had died

**Seen.** Seed 21206160 of the search failed `phantom` on `ddabb69a`, alone in 20,000: "a gateway never traced its number 104". Every gateway had been killed four times in two seconds, on links that held packets for 900 ms.

**Wrong guesses.** That the gateway had sent a frame and not traced it, and then that a kill had cut its trace short. Every path that sends also traces, and a simulated gateway is never killed between the two.

**Cause.** The traces showed it. A controller had used the frames 2, 6, 24, 29, 40 and so on of a start whose trace is empty. The gateway's last start had traced those very numbers. So the readings were real, and only their maker's start was wrong.

A session takes its start from the `HELLO`. We infer the rest from the code. A dead start's `HELLO` came late, and the living start had by chance chosen the same index, which has eleven bits. It took the `WELCOME` for its own, and used the session.
Noise refuses that `WELCOME`, since each call has a key of its own. But the simulator has a stand-in for Noise, whose tag named only the two nodes.

**Fix.** The stand-in's tag now also rests on both payloads of the handshake. Real nodes never had the bug, with either edge, and the simulator had it with both.
The test is `in_a_simulation_too_a_late_call_of_a_dead_start_lends_the_next_start_no_session`.
