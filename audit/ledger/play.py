"""Makes a ledger's command, and plays its job in namespaces of its own."""

import os
import pickle
import subprocess
import sys
from pathlib import Path

from machines import address

from .bad_disks import BadDisks
from .orders import Operator
from .scenarios import LedgerJob

HERE = Path(__file__).resolve().parent


def play(job: LedgerJob, gridcast: Path, clients: Path, folder: Path) -> None:
    (folder / "lives").mkdir(parents=True)
    flags = {"grid": f"{job.rows}x{job.columns}", "ranks-per-node": job.ranks_per_node}
    flags |= {"state": folder / "state{machine}", "checkpoints": "memory", **job.settings}
    hosts = ",".join(address(at) for at in range(job.machines))
    if job.machines > 1:
        flags |= {"hosts": hosts, "key-file": "/run/key"}
    if job.standbys:
        flags["standby"] = ",".join(address(job.machines + at) for at in range(job.standbys))
    if job.spares:
        flags["spares"] = ",".join(map(str, job.spares))
    if job.named:
        flags |= {"job-name": "ledger", "checkpoints": "disk"}
        flags["checkpoint-folder"] = folder / ("disk" if job.shared else "disk{machine}")
    words = [gridcast, *(f"--{key}={value}" for key, value in flags.items()), "--"]
    words += [HERE / "rank.sh", folder, clients / f"ledger-{job.language}"]
    variables = {"TMPDIR": folder, "OPENBLAS_NUM_THREADS": 1, "LEDGER_REST_US": job.rest_us}
    if job.bad_disks:
        variables["LD_PRELOAD"] = clients / "libbad-disk.so"
    if job.language == "python":
        words[-1:] = sys.executable, "-B", HERE.parent / "client/ledger.py"
        module = next(gridcast.parents[1].glob("**/gridcast/__init__.py"))
        variables["PYTHONPATH"] = module.parents[1]
    subprocess.run(
        ["unshare", "-rnm", "setpriv", "--pdeathsig=KILL", sys.executable, "-B", "-m", "ledger.play"],
        # Frozen machines would get SIGHUP if the caller's process group were orphaned.
        start_new_session=True,
        input=pickle.dumps((job, folder, list(map(str, words)))),
        env=os.environ | {name: str(value) for name, value in variables.items()},
        cwd=HERE.parent,
        check=True,
    )


if __name__ == "__main__":
    given = pickle.load(sys.stdin.buffer)
    (BadDisks if given[0].bad_disks else Operator)(*given).play()
