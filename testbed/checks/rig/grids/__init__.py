"""The grids that the stories play on."""
