"""The cases of `../bad-luck`: those of every module here."""
from importlib import import_module
from pkgutil import iter_modules

from .bench import Case

CASES: dict[str, Case] = {name: case for module in iter_modules(__path__) for name, case in getattr(import_module(f".{module.name}", __name__), "CASES", {}).items()}
