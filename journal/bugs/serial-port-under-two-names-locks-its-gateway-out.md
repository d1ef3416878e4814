# A serial port that has two names in `gateway.toml` locks the gateway out of some inverters

**How it showed.** One entry named the port, and another a link to it. `--check` said sound. One inverter got no fail-safe and no stop, since the port was "in use by another program". In two runs with no story, renaming the port in both entries while one inverter was off cut the healthy one off for over 12 s. On `a79917ef` the two collided on the line, but the stop arrived.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. Lines are told apart by their paths as typed, and since `69234244` each takes an exclusive lock on the port.

**Fix.** A line is known by its port's real path, and a unit that fails looks that up again. Resolving it once, as the file is read, would miss an adapter that is plugged in later, or that comes back under another number. The saved place of a `hold` command still has the name as typed.

**Tests.** `a_serial_port_is_shared_under_any_name_even_one_that_appears_later`, and the story `serial_port_under_two_names_locks_its_gateway_out`, in `testbed/checks/bugs`.

**Cost.** None.
