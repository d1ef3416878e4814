# A thief's stamp on a `hold` command made every later record lose

**How it showed.** In tests. A stolen gateway told the keepers of a command with the highest stamp there is, and its device was moved before it was revoked. The keepers then took no word from the new gateway.
A permit from a stolen substation controller did the same to a gateway's own disk, from which the stamp reached the keepers after the revocation. After a restart with an old or empty disk, a command was then taken as
given though it was not, or given twice.

**Found by** a review.

**Cause.** The newer of two records is the one with the higher stamp, and nothing bounded a stamp.

**Fix.** A stamp begins with the number of the gateway's latest permit, and the keepers take none that is ahead of their log. So every later permit allows higher ones. A gateway that finds such a stamp on its disk dates
that record by the new permit.

If a gateway is revoked before its devices are moved, the keepers already forgot all that it had said. If they are moved first, the new gateway has taken its last word for true, and that stands until the command next changes.
So does a false record in a permit. A gateway cannot tell those from true ones, and the threat model says so.

**Cost.** None. The formats are the same.

**Test.** `no_stamp_of_a_stolen_gateway_makes_its_successors_commands_lose` in the keeper, and `no_stamp_of_a_stolen_keeper_makes_a_command_lose_after_its_revocation` in the gateway.
