# A stop was confirmed while an output that a restore had dropped ran on

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A deploy after the backup added the output `discharge`, with a fail-safe of 2 kW and `stop 0`. Every keeper was lost, and the backup restored, even with `--leave discharge=unwritten`. The gateway wrote that output its fail-safe. A later stop was confirmed by every device, exited with 0 and named nothing that it left running, and `discharge` stayed at 2 kW.

**Cause.** `recovery` in `crates/control/keeper/src/job/restoring.rs` calls `leaving::settle` with the backup's own content as what came before, so an output that only lost changes had is never noted as dropped. The roll call asks gateways for their devices, and not for their outputs.

**Fix.** When it confirms a stop, a gateway also names each output that it has left at a value other than 0, and of which its assignment says nothing. The command lists those as NOT STOPPED, as it does an output with `stop none`.

**What is left.** The stop does not reach that output until a program declares it again, and a gateway that restarts forgets it.

**Test.** The story `a_stop_is_confirmed_while_an_output_that_a_restore_dropped_runs`.
