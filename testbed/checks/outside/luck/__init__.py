"""The cases of `../bad-luck`."""
from . import control, documented, envelopes, invented, looking, moved, news, overrides, patches, reading, saved, saving, schedules, stopping, stores, storm, totals, writing
from .bench import Case

CASES: dict[str, Case] = (saved.CASES | stores.CASES | saving.CASES | control.CASES | reading.CASES | writing.CASES
                          | storm.CASES | invented.CASES | moved.CASES | overrides.CASES | patches.CASES | news.CASES
                          | totals.CASES | documented.CASES | looking.CASES | stopping.CASES | schedules.CASES | envelopes.CASES)
