# A lost schedule went unnoticed once the controllers had restarted

**How it showed.** An envelope was lowered after the backup. The keepers lost their disks in a power cut. The restore asked nothing, there was no alarm, and a save for another inverter raised the first again.

**Found by** a tester (a model) who wrote none of the code, on `d05bacee`.

**Cause.** The keepers learned of later saves only from bundles, which controllers keep in memory.

**Fix.** A gateway tells each controller that it meets which save it follows. Once it knows that to be lost, it tells its hosts every 5 s, and they tell the keepers.

**Test.** The story `a_lost_schedule_goes_unnoticed_once_controllers_restart`. **Cost.** Ten bytes for each session of a gateway with rows. A stolen gateway can raise the alarm.
