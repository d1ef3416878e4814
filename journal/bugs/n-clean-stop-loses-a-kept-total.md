# A clean stop lost up to a minute of a `kept` state's rate

**How it showed.** A total that had been reported as 20 was 0 after SIGTERM and a start, as in any upgrade.

**Found by** a tester.

**Cause.** What a rate adds is saved once a minute, and the daemon did not save as it stopped.

**Fix.** It now saves every `kept` row as it stops.

**Cost.** One more write to the disk at each stop. A crash still loses up to a minute of a rate, as the language says.

**Test.** `a_clean_stop_saves_what_a_rate_has_added_to_a_kept_state`.
