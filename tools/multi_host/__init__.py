"""Scripted runs on many hosts. docs/scale.md describes the procedure."""
