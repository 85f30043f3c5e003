"""An audit of the documented promises, made from outside. See README.md."""
