#!/bin/bash
# Runs a named run under Slurm, and requeues it until it has finished. See docs/named-runs.md.
#
#   sbatch --nodes 32 --time 24:00:00 tools/gridcast-resume.sbatch \
#     gridcast resume --job-name sea --checkpoint-folder /scratch/sea --grid 32x32 -- ./model
#
# The machines must share that folder, and the one that you submit from, where the key is put.
#SBATCH --job-name=gridcast
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@300
set -eu

# Slurm does not requeue a job that reaches its limit. So keep this below the time in --signal.
seconds_to_save=${SECONDS_TO_SAVE:-240}

GRIDCAST_KEY_FILE=$PWD/.gridcast-key-$SLURM_JOB_ID
export GRIDCAST_KEY_FILE GRIDCAST_STOP_SIGNAL=USR1
trap 'rm -f "$GRIDCAST_KEY_FILE"' EXIT
rm -f "$GRIDCAST_KEY_FILE"
(umask 077 && set -C && head -c 32 /dev/urandom > "$GRIDCAST_KEY_FILE")

# These flags keep the job going when a task or a whole machine dies. Bash would give it no input.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none "$@" <&0 &
tasks=$!
requeue_at=
trap 'requeue_at=$((SECONDS + seconds_to_save)); kill -USR1 $tasks 2> /dev/null || true' USR1

requeue() {
  echo "gridcast: requeueing job $SLURM_JOB_ID, because $1" >&2
  scontrol requeue "$SLURM_JOB_ID"
  exit 75
}

while kill -0 $tasks 2> /dev/null; do
  if [ -n "$requeue_at" ] && [ $SECONDS -ge "$requeue_at" ]; then
    requeue "its time is up, though it has not saved since the warning"
  fi
  sleep 1 || true
done
code=0
wait $tasks || code=$?

case $code in
  0 | 2 | 143) ;;  # It has finished, was refused, or was stopped for good.
  69 | 137) requeue "it has lost machines" ;;
  *) if [ -n "$requeue_at" ]; then requeue "its time is nearly up"; fi ;;
esac
exit $code
