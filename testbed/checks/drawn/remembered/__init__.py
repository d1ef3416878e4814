"""The parts of the check `memory`: latches, timers and commands are remembered."""
