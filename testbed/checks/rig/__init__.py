"""What every check on real processes shares. README.md lists its parts."""


class Void(Exception):
    """The situation could not be set up, so the run says nothing either way."""
