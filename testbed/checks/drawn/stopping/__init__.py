"""The check `stops`: random commands amid faults, judged by what the equipment held."""
