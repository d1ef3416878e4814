# Two builds that could not understand each other had the same protocol number

**How it showed.** They were upgraded a board at a time, as the documents then allow, and whole feeders failed safe.

**Found by** a tester.

**Cause.** Encodings had changed, and `PROTOCOL` had not. Nothing tested that.

**Fix.** It is now `poletop/3`, and a test ties it to the form of every message.

**Cost.** Boards must be upgraded together.

**Test.** `the_protocol_is_raised_whenever_the_form_of_a_message_changes`. The first case passes.
