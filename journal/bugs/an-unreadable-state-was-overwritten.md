# A gateway wrote over a state file that it could not read, and lifted a latch

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U2 of the list of a79917ef. After one run by hand as root, the service could not read `data/state`. It started each `kept` state afresh and replaced the file, and a
tripped inverter went from 0 to 100 kW.

**The cause.** `stored::open` turned every error of reading into an empty file, and an empty file counts as damaged.

**The fix.** It returns the error. A gateway then does not start, as with a later release's file, and says what to check. A controller's slice can be fetched again, so that is renamed to
`NAME.unread`, and control goes on. A damaged file of either kind is now kept as `NAME.corrupt`. A draft that another user left is removed, since it made every later write fail.

We thought of starting with fail-safes and reading the file again later. But the fail-safes are in that file, and a new assignment would start the states afresh.

**Its tests.** Those of `daemon/src/gateway/state_file.rs`.

**Its cost.** The gateway's devices have no writer until the file can be read or is moved away. The service manager tries again meanwhile.
