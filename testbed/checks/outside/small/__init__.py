"""Cases on a handful of real processes, for the promises that the judge does not see."""
