"""The fault driver: real clusters under recorded load and random faults.

See docs/internals/checker.md.
"""
