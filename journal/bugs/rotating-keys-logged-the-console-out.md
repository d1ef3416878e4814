# Rotating keys logged every open console out

**How it showed.** The profile was replaced, and the old keys were retired 10 s later. Each page said "You are logged out".

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A console keeps its connections for as long as a page polls, and those had the old key. The page took the keeper's 401 for the end of its own session.

**Fix.** A call that is refused so is made again on a new connection. **Cost.** None.

**Test.** The story `rotating_keys_logs_the_console_out`, which failed before.
