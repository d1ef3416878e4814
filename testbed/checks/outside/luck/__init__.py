"""The cases of `../bad-luck`."""
from . import control, invented, moved, news, overrides, patches, reading, saved, saving, schedules, stores, storm, writing
from .bench import Case

CASES: dict[str, Case] = (saved.CASES | stores.CASES | saving.CASES | control.CASES | reading.CASES | writing.CASES
                          | storm.CASES | invented.CASES | moved.CASES | overrides.CASES | schedules.CASES | patches.CASES | news.CASES)
