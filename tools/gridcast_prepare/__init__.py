"""The commands for `gridcast resume --prepare`. attempt.py has the rules that they share."""
