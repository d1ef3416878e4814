# Saying that a node speaks another protocol

**The problem.** Releases with different protocols refuse each other. A board that an upgrade had missed looked dead in `status`, and the logs said only "another authority's, another build's, or a forgery".
The protocol's name was in Noise's prologue, which is never sent. So a host answered an old gateway's call, and learnt nothing when the gateway could not read the reply.

| option | verdict |
| --- | --- |
| Speak the previous protocol too. | No. It would be code that is kept only for old builds, in the crates that are hardest to get right. |
| Infer it from a peer that calls again and again, and never uses its session. | No. A gateway that cannot receive looks the same. |
| Put the name in the link's header. | No. It would cost every packet a byte, and give every simulated test another draw. |
| **End the handshake's payload with the name.** | Chosen. It is nine bytes, once. A call of `poletop/8` or earlier has none, and so shows itself. The name is believed only after the caller's certificate has been checked. |
| Have each host report the callers that it has refused. | No. It adds a field to every survey, and misses a board that calls nobody. |
| **Have a relay answer for a board that refuses its dial.** | Chosen. QUIC's alert for "no protocol in common" comes from every release. The relay then replies at once, so `status` does not wait for that board either. |

It was tried against 1dd232bf on real processes, with one pole and one gateway left behind.

**Its limits.** An old gateway is named in its hosts' logs, but `status` only calls it silent. A new gateway cannot tell an old host from a forger, since that host's reply cannot be decrypted.
Neither sign is authenticated: someone on the path could make a board that is down look out of date.
