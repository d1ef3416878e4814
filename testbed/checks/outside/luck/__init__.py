"""The cases of `../bad-luck`."""
from . import control, reading, saved, saving, stores, writing
from .bench import Case

CASES: dict[str, Case] = saved.CASES | stores.CASES | saving.CASES | control.CASES | reading.CASES | writing.CASES
