"""Poletop's two uses of OpenDSS: `importer` makes a grid from a model, and `plant` runs one as the physics."""
