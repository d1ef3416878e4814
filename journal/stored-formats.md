# Stored formats: numbers, frozen readers and fixtures

**The problem.** The keepers' log and a gateway's state are postcard, which encodes a field by its place and a variant by its
number. Until now a change was made compatible by hand: a field that serde skips and that is appended to the bytes, a variant
that "only the logs of earlier builds have", a struct named `SavedBeforeDebts`. The ledger had four such tails. The one time
that this could not be done, the number was raised and [the old stores were destroyed](bugs/w25-a-store-of-another-format-was-destroyed.md).
Three fixes of this round change stored forms at once, and the next design changes them much more.

## Options

| | for | against |
| --- | --- | --- |
| Go on appending. | No new code. | Today's types carry every old form for ever. It cannot express a change of meaning: layered facts would replay an old log into rows that the old build had cancelled. |
| A format that names its fields, such as JSON or CBOR. | New fields are free. | It still needs a reader for the three releases that exist, and it does not help with meaning either. The ledger is also what keepers send each other, where size counts. Not built. |
| Old types converted to today's steps, and replayed by today's code. | About 250 lines fewer. | The same fault of meaning. |
| **Frozen types and a frozen replay, and one conversion of the result.** | Today's code knows nothing of old forms, and lost its tails and two variants. A change to a type breaks the conversion at compile time. | About 900 lines, which never change again. |

The conversion could have gone through bytes or through JSON values, and so have needed no access to private fields. Then a
change to a type would compile, and fail only in a test. Three people changed those types within the hour after the freeze,
and the compiler showed each of them the one line to mend.

Format 2 is converted step by step into format 3 and replayed as that. The two differ only in whether a later put removes the
mark of a delete, which no row shows. Format 2 kept only the names of the revoked, but nodes now need the administrator's
signed order. Its history was never trimmed, so the order is found there.

## Fixtures

They are whole stopped clusters, written by the real binaries through their command lines, with what each binary then
answered. The test starts today's processes on them and compares. So it knows nothing of any format, and will outlast them.

- 72 puts of 15 kB make the keepers archive some history, in few records. 1,000 short ones would have had 64 kB of signatures.
- The keepers are restarted halfway, so that most kinds of change are there twice: in a snapshot, and as entries after it.
- One keeper is killed, so that its file needs redb's repair.
- Each is 360 kB with gzip, and was 90 kB with xz. Gzip is on every machine.
- The stores name their addresses, so each fixture has a loopback address of its own, and its tests take turns.

They lack a logged loss, a recalled revocation, a release, a removed device, and the step that early builds of format 3 logged
for permits. The frozen replay has those, copied from the code that wrote them, and no fixture runs them.

**Wrong guess.** The first script waited for a breaker that never closed. A gateway that has Modbus equipment gets no socket, so
the voltage that the rule needed never came.

## Changing a format

The tests run today's build on whole clusters that the binaries of earlier releases filled:

    cargo test --test stored

The fixtures are in `crates/cli/poletop/tests/stored/fixtures`, beside the script `make`, which has any build write one. Each has
throwaway keys of its own. Add one for each release, and never make an old one again.

The reader of an earlier format is *frozen*. It has its own types, and for the keepers its own replay of the log, since an
entry must keep the meaning that it was saved with. It uses no type of today's ledger. Each format is read as the next, and
one function makes today's values from the last.

| | frozen | makes today's values |
| --- | --- | --- |
| Keepers | `keeper/src/formats/format*` | `keeper/src/ledger/upgrade.rs` |
| Gateways | `gateway/src/formats/format*` | `gateway/src/formats/mod.rs` |
| Sealed assignments | `plan/src/earlier/assignment3.rs` | `plan/src/earlier/assignment.rs` |
| What both store | `plan/src/earlier/format*` | `plan/src/earlier/mod.rs` |

To change a stored type:

1. If its format has been in a release, first copy its types and its replay into a new frozen module, and raise `DISK_FORMAT` or
   `Saved::FORMAT`. The keepers' records then get a table with the new number. One number serves until the next release.
2. Change the type, and mend the function that no longer compiles.

The archive's records and the historian's files name their fields. So a new field with a default, or a new column that may be
empty, needs no new format. Any other change there needs a new table, or a new number in `format`.

A keeper's store that is older than format 2, which no release had, counts as being of another format.
