# The manual's install command, given twice, ran two copies of a gateway

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U10 of the list of a79917ef. A second `cp -r` put the gateway's folder inside itself. The service ran both, and a tripped relay was written 29
times in 25 s.

**The cause.** Every `gateway.toml` under the folder was run, whatever its name.

**The fix.** One that lies inside the folder of a gateway with the same name is left out, with a warning. The search cannot simply stop at a gateway's folder, since
`bus/b3` lies inside that of a gateway named `bus`.

**Its test.** `a_copy_of_a_gateways_folder_inside_it_is_not_run`.

**Its cost.** Each configuration is read once more at the start.
