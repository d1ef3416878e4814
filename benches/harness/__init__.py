"""Builds the contenders and runs them, for `benches/run`."""
