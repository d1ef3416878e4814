# A silent server has the real client outlast a cut

Found by a tester (a model) who wrote none of the code.

**How it showed.** In seed 101 of the check `homes`, a home kept a row for 7 s beyond its end while the server was silent. In the story, a cut outlasts its lease by 10 s.

**Cause.** A control that is no looser than the default asks for a response on its outcome (`asks_only_for_a_receipt`, `crates/control/sep2/src/controls.rs`). `py20305` posts that, with all its retries, before it goes to its default.

**Fix.** Open.

**Story.** [`a_silent_server_has_the_real_client_outlast_a_cut`](../../testbed/checks/bugs/tests/connectors/a_silent_server_has_the_real_client_outlast_a_cut.py)
