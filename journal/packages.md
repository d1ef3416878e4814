# Packages

**The problem.** Installing took four lines on each board, and one more edit on a substation's. Nothing said which build a node ran.

| option | outcome |
| --- | --- |
| `cargo-deb` or `debhelper` | Not tried. Either is one more tool to install for a package of one program and its units, and the ARM builds are not where they look. |
| One package that depends on the other | Both would own `poletop.service`, with another program in it. A second name for the unit would break the documented commands. |
| **Two packages that conflict, made by `dpkg-deb`** | Chosen. Each has the same units, with its own program. |

No unit is enabled by installing, since it cannot run without its keys. A purge leaves `/var/lib`, where a keeper's log is.

A build is named by its commit only in release builds. Otherwise each commit would have every test linked again.

**What was checked.** The tests of the tutorial and of the operations page use only what is unpacked from the package. `testbed/checks/systemd` installed, reinstalled and purged `poletop-edge` on a fresh Debian 12 under QEMU.
`promtool` accepted the dashboard's 16 queries, and a test finds each of its metrics on a running node. **It has not been opened in Grafana,** which we could not install.
