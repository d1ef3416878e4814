"""Figures and plots from reports and records."""
