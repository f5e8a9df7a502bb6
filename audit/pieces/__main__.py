"""Tells one story in the current folder. play.py starts it as process 1 of private namespaces."""

import subprocess
import sys

from .rules import PIECES, Breach

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
try:
    PIECES[sys.argv[1]].story()
except Breach as breach:
    sys.exit(str(breach) or "the ranks said nothing")
