"""Scripted runs on many hosts. docs/benchmarking.md has the procedure."""
