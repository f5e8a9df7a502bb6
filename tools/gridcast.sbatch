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
trap 'rm -f "$GRIDCAST_KEY_FILE"' EXIT
head -c 32 /dev/urandom >| "$GRIDCAST_KEY_FILE"

# These flags keep the job going when a task or a whole machine dies, whatever the site's defaults.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --export=ALL --mpi=none "$@"
