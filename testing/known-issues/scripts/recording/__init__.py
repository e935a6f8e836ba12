"""The parts of tools/record_check.py."""
