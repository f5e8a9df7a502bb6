"""Simulates the main job with faults, for the benchmarks in this folder."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
MAIN_JOB = REPOSITORY / "workloads/stratus-forge.toml"
PROGRAM = REPOSITORY / "build/gridcast"


def simulate(program, timesteps, faults, flags, first_steps=""):
    """Each fault is a dictionary with the keys of workloads/FORMAT.md. Gives the result's JSON."""
    text = MAIN_JOB.read_text().replace("[[step]]", first_steps + "[[step]]", 1)
    for fault in faults:
        text += "\n[[fault]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in fault.items())
    with tempfile.TemporaryDirectory() as folder:
        workload, result = Path(folder, "job.toml"), Path(folder, "result.json")
        workload.write_text(text)
        command = [program, "bench", workload, "--simulate", "--timesteps", str(timesteps)]
        done = subprocess.run([*command, "--json", result, *flags], capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(f"{' '.join(flags)} with {faults}:\n{done.stdout}{done.stderr}")
        return json.loads(result.read_text())
