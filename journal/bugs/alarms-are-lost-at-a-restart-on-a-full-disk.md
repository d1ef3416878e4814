# Alarms were lost at a restart on a full disk

**How it showed.** With the historian's disk full, an alarm was raised, listed and cleared. After a restart it was in neither the list nor the log,
and its number was another alarm's. This is row H4 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Events that could not be written waited in memory, and no room was kept for them.

**Fix.** The log keeps 2 MiB allocated beyond its end, which the file's length does not show, so its format is as before. It was cut to its length
before each write, which frees such room, and is now cut only after a write that failed.

**Weighed and left.** A spare file that is deleted when the disk is full would give its room to whatever filled the disk.

**Cost.** 2 MiB. Beyond about 8,000 events on a disk that stays full, or on a file system that cannot reserve room, events wait in memory as before,
under the alarm that says so.

**Test.** `the_event_log_holds_room_for_the_alarms_of_a_full_disk`.
