#!/bin/bash
# Runs any `gridcast run` or `gridcast bench` command over a Slurm allocation:
#
#   sbatch --nodes 32 tools/gridcast.sbatch build/gridcast bench workloads/stratus-forge.toml
#   sbatch --nodes 4 tools/gridcast.sbatch build/gridcast run --grid 4x32 -- ./model
#
# The folder that you submit from must be shared by the machines, since the job's key is put there.
#SBATCH --job-name=gridcast
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
set -eu

GRIDCAST_KEY_FILE=$(mktemp "$PWD/.gridcast-key-XXXXXX")
export GRIDCAST_KEY_FILE
codes=$(mktemp -d "$PWD/.gridcast-codes-XXXXXX")
trap 'rm -rf "$GRIDCAST_KEY_FILE" "$codes"' EXIT
head -c 32 /dev/urandom >| "$GRIDCAST_KEY_FILE"

# These flags keep the job going when a task or a whole machine dies, whatever the site's defaults.
flags=(--no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --export=ALL --mpi=none)
if [ "${2:-}" != run ]; then
  srun "${flags[@]}" "$@"
  exit
fi

# srun gives the highest of its tasks' codes, which may be that of a machine that spares replaced.
# So each task leaves a file that is named by its code.
code=0
srun "${flags[@]}" bash -c 'trap : HUP INT TERM USR1 USR2; "$@"; code=$?; : > "$0/$code"; exit $code' \
  "$codes" "$@" || code=$?
# A launcher gives 0 only if the whole job has succeeded. Above 128, a signal may have ended it.
for known in $(ls "$codes" | sort -n); do
  if [ "$known" -le 128 ]; then code=$known; fi
  if [ "$known" = 0 ]; then break; fi
done
exit "$code"
