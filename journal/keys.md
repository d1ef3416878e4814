# Enrolling boards and rotating keys

**The problem.** `init` made every private key in one folder, so each had to travel in secret, and that folder was worth all of them. A key could
be ended only by revoking its name, which for a gateway means editing the grid, and a fail-safe. Certificates cannot expire, since boards boot in 1970.

## Enrolment

The request is PKCS #10, and only its name and its key are read. The role, the area and the address come from the grid. The answer is the board's usual folder, with
`certificate.pem` in place of `credentials.pem`. That file is also how `init` knows to make no key, so there is no list to fall out of step.
When the grid changes under an enrolled board, `init` certifies the same key again *in its old generation*. In the present one it would revive a retired key.

## Generations are counted for the whole grid

The first plan counted each name's keys. But a board that had been replaced twice would be at 3 while the rest were at 1, and then no single
number retires everyone's old key and nobody's new one. With one counter at the authority, "below 7" means "made before the seventh signing". So one entry of a slice
rotates 250,000 gateways, where one for each, at about 100 bytes, would add 25 MB to every slice. The price is one more file to keep beside the authority's key.

## A floor is a revocation

| Option | Why not, or why |
| --- | --- |
| A list of floors of its own | It needs a second copy of everything that makes revocations last: slices, assignments, disks, backups, and recall after a loss. |
| Floors inside the certificate check, shared by all threads | The fewest hooks. But a retired seal would look forged, and nothing would know which held overrides, permits and sessions were the old key's. |
| **A revocation with a generation in it** | Built. It begins a billion of revisions, so a thief cannot outbid it ([stolen-sealer.md](stolen-sealer.md)), and the keepers already seal every slice, override and schedule afresh at each. |

A sealer was a name, and is now a `KeyId`, so the compiler found each place that judges one. The cost is that retiring even a viewer's key plans the whole grid again.
Two effects of a revocation must not follow a floor: freeing the gateway's devices, and moving the controller's site.

## No restart

All clones of `Credentials` share one key, which follows its file. So the keeper, its API and the historian needed no message of their own, and the compiler's
process is sent the key with each job. A file that is half written, older, or another's is logged once and ignored.

Sessions could have been left until the floor ended them. But then every session of the grid would end at once, just as the slices are on their way, and a gateway could not tell an honest host from a thief, whose leases
it must void. So a node opens new sessions as soon as it has its key, while the old ones still carry traffic. A controller cannot call a gateway, and sends it a reset, which already
meant "call again" and ends nothing. There is no new message or timer.

## What nearly went wrong

- **A permit on its way could lift an override.** A gateway dropped a barred sealer's pieces once it had all that the next permit listed. A permit sealed just before the floor lists those very
  pieces. With revocations that needed a rare coincidence, but a rotation bars every sealer. A listed piece now stays.
- A gateway signs its word to the keepers once, and repeats it. After a floor it would have repeated a dead signature for ever, so a new key drops them.
- Keepers take back no lost revocation that a retired key signed, or a thief could revoke anyone by faking a loss. So they log lost floors last.
- A floor above the leader's own key would be sealed by a key that it retires, and one above the caller's could leave no administrator. Both are refused.

**One did go wrong.** An outside check gave a gateway its new key only after a forced `retire`, and it then ran its old plan for 13 s more. Its hosts had hung up, and dropped their reminders, since
"a gateway checks in whenever a session begins". But the gateway had never hung up, so it took the new session for a renewal, and waited for its routine check-in. A host that hangs up, for whatever reason, now keeps
the reminder until the gateway is back (`a_gateway_that_was_hung_up_on_is_told_of_a_change_as_soon_as_it_is_back`).

## The size of `poletop-edge`

It must be under 8 MB stripped, and had outgrown that before enrolment was added. On x86-64:

| Build | MB |
| --- | --- |
| `--release`, with the whole workspace, before this work | 10.1 |
| The same after it, and after an hour of other changes | 10.7 |
| Alone, with fat LTO and one codegen unit | 8.9 |
| `--profile edge`: that, with all but the control path and the ciphers built for size | 7.2 |

The packages and the ARM builds now use the last. Its CPU time has not been compared with the first's, nor its size measured on ARM.

## Not done

- Commands know no floors. Operators and historians cannot be asked which key they have, nor can gateways that the program does not use.
- At first, lifts and revocations under a retired key did not outlast a restore. [That has its own entry](rotation-and-restores.md).
- The simulator has no keys, so no rotation has been tried on lossy links or on a large grid.

`cargo test --workspace --test sunspec --test daemon keys::` repeats the runs on real processes.
