# Restored keepers used a revision again, and never noticed

**How it showed.** All keepers were restored from a backup while one area's poles were off. Two puts were saved under the numbers of two that had been lost. The poles came back with the lost ones, and kept them for good.
`status` was clean, and `facts` showed a row that was not in force.

**Found by** the outside check.

**Cause.** A loss was noticed only by a revision higher than the keepers', and controllers take only a slice with a higher revision than their own.

**Fix.** The digest in a routine poll now covers each slice's assignments, which name its plans. If a peer differs from a keeper's board for 5 s without being behind, the board asks for its slices, one at each poll.
A sealed slice that the published plan rules out is reported to the keeper as a loss (`stock/forks.rs`). The deploy that answers it replaces every slice.

**Cost.** A peer whose slices are long in coming may be asked for some of those that it has. If the keepers have given a site a higher revision than its lost one, that slice is replaced and nothing is reported.

**Test.** `a_keepers_board_finds_a_slice_of_another_history_whose_revision_has_been_used_again`.

**Since.** The loss was reported 18 to 21 s after the poles returned, as eleven runs showed, and until then the keepers went on saving. The board now asks at the first poll
that differs, and [`poletop restore`](w24-changes-after-a-restore-did-not-take-effect.md) uses no revision again.
