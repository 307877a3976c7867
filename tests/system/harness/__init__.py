"""Helpers that start, break and use real ldfs clusters on this machine."""
