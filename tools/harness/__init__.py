"""Starts clusters, runs load against them and reports the figures."""
