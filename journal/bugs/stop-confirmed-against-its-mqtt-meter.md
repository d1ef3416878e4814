# The stop was confirmed while the inverter's MQTT meter showed full power

**Found by** testers (models) who wrote none of the code. Row C4 of the list of d9c0dde5.

**How it showed.** The register read back 0, `watch power` showed 5 kW, and the stop was confirmed. The inverter was never listed as disobeying.

**Cause.** Only a power that came with the output's own driver was held against its limit, and never one that was `observed`.

**Fix.** An observed power has a witness of its own, so neither source hides the other. It goes by when its readings were taken, since it may be slow. One from before the write gives way to a later power of the device's own.

**Test.** `a_power_that_another_client_observes_contradicts_a_limit_that_is_read_back`, and the story `a_stop_is_confirmed_though_its_mqtt_meter_shows_full_power`.

**Cost.** An inverter whose only power is a slow meter's confirms a stop at that meter's next report.
