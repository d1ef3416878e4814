# SCADA

**The problem.** No SCADA system could see poletop, and a utility will not pilot what its control room cannot see.

## Where it runs

It is a client of the operator's API. Serving the protocols from a keeper would have saved one process, but would have put two
unauthenticated protocols beside the key that seals slices. As a client it has one role, signs each change, and can be revoked.

## How much of the libraries to use

The plan was to use the servers of `iec104` 0.6 and `tokio-modbus` 0.17. Reading them changed that. These findings come from
the source, and we did not run either server. The packets are among the attacks in `masters.py`.

| library | what we found | so |
| --- | --- | --- |
| `tokio-modbus` | Function 15 with more coils than bits indexes past the end of the request. Release builds abort on a panic, so one packet would end the outstation. The decoding is inside its server, where it cannot be guarded. | Modbus is framed by hand, in 150 lines. |
| `iec104`, server | It has no limit on connections, and cannot turn a caller away. Frame numbers start again after STOPDT and STARTDT, and a second STARTDT drops the link. One loop waits on each master's writes in turn. | The link layer is ours, in 160 lines with no I/O. |
| `iec104`, messages | A read command with the sequence bit splits its bytes into chunks of size 0, which panics. | We use it, but only for five types with one object each. |

## What a poll costs

We assumed that `watch peak f1` looked at one feeder. It did not: for any view the keeper surveyed every site with an input, and
filtered the rows afterwards. An outstation with one point would have polled every pole of the grid for ever. And since an answer
only listed the unheard sites, one dead pole anywhere would have made every point invalid.

- *Let the file say `of = "feeder:f1"`*, and evaluate the view on those devices alone. That is little code, but a wrong `of` gives a
  wrong total that is flagged as good. It was not built.
- *Walk the reference's skeleton backwards* from the wanted rows to the readings, and forwards from the missing readings to the rows
  in doubt. This was built, in the keeper, so `watch` gains too. It cannot be set wrongly.

One question carries the keys of all the points of a relation, since each question is a TLS handshake and a run of the
reference. All threads poll on the same beat, so that they share each pole's survey. The bytes that a watched pole sends were not measured.

## Commands

- **Three outcomes, two answers.** IEC 104 can say yes or no, and a save can also be unknown. A negative confirmation would tell
  the operator that nothing had changed, which may be false. So the outstation says nothing, and the master times out.
- **Floats.** The float nearest to 1.06 is a little under it, and that nearest to 1.07 a little over. Checked as floats, the end
  of a range would be refused or not by luck. The shortest decimal form is checked, and is what is saved.
- **Masters that write on every scan** would make a revision, and a new plan, each second. A repeat is confirmed without a save, but
  only if the point's last command was saved and the leader still has the row. The outstation's memory alone would miss another
  operator's change, and the row alone would miss an earlier command whose outcome is still unknown.
