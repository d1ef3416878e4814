"""The parts of `teams`: one run is played twice, side by side, and only one has another team's program."""
