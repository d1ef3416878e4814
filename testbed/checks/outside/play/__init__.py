"""Plays episodes of harm to a large cluster, and records what its clients see."""
