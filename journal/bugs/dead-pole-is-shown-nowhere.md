# A dead pole was shown nowhere, and an alarm named a living one

**How it showed.** A pole whose site runs first on a substation was killed, and `status`, `sites --troubled` and the alarms showed nothing. When the
substation was killed instead, an alarm said that the pole did not answer, and that the substation had no devices. This is row H2 of the list of
a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `home_answers` was true if the site's first host answered, and every reader took it to be about the controller of the site's name. The
planner may put another host first. A controller that was no site's first host was not even asked.

**Fix.** A look at the sites asks every controller, and `home_answers` is about the site's own. `status` names silent standbys. A controller's alarm
tells of the worst off of the sites that ran on it.

**Cost.** One more small question in each look at the sites, for each controller that is only a standby.

**Test.** `a_controller_is_silent_by_its_own_silence_though_its_site_runs_first_on_another` and
`a_dead_controllers_alarm_tells_of_the_site_that_ran_on_it`.
