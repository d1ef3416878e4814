# `enrol accept` left a board at its old address

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** The manual says to run `init` and `accept` again when an enrolled board's role, area or address changes. After those steps and a restart, a pole still listened at its old address, and `sites --troubled` listed nothing. A pole that became a substation had no `api`, and stayed silent when it was made a keeper. `accept` warned only that the two files differ.

**Cause.** `accept` in `crates/edge/daemon/src/enrol.rs` keeps the board's whole configuration, where `update_config` of `init` renews `listen`, `api`, the keepers and the contacts.

**Fix.** `init` and `accept` share `Config::renewed_by`. A gateway's `accept` renews its contacts. It still only warns if a gateway's equipment differs, since the board lacks the earlier grid that tells a hand's edits from the grid's.

**Cost.** A file whose addresses change loses its comments, as with `init`.

**Test.** The story `accept_leaves_an_enrolled_board_at_its_old_address`.
