"""The parts of the check `homes`."""
