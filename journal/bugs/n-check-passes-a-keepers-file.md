# `poletop-edge node --check` passed a file that it could not run

**How it showed.** It called a substation controller's file sound, and then refused to start with it.

**Found by** a review, and shown by a tester.

**Cause.** Only a start asked whether the controller can be a keeper.

**Fix.** Both ask.

**Cost.** None.

**Test.** `the_check_refuses_a_keepers_file_as_a_start_would`. The first case passes.
