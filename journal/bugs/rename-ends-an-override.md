# Renaming a table ended a crew's override, unsaid

A tester (a model) who wrote none of the code found it. A deploy renamed `inverter` to `home`, with the same ids. The overridden inverter went to full power, and `status` still listed the override.

**Cause.** An override names devices by table and id, and nothing asked what a deploy did to it. To declare the output `hold` had the same effect.

**Fix.** Each deploy is compared with the overrides in force. One that would take a device from an override names it, and needs consent.

**Cost.** Such a deploy needs `--yes`.

**Test.** The story `renaming_a_table_ends_a_crews_override_unsaid`, and `a_deploy_takes_a_device_from_an_override_only_with_leave`.
