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
GRIDCAST_VERDICTS=$PWD/.gridcast-verdicts-$SLURM_JOB_ID
export GRIDCAST_KEY_FILE GRIDCAST_VERDICTS GRIDCAST_STOP_SIGNAL=USR1
trap 'rm -rf "$GRIDCAST_KEY_FILE" "$GRIDCAST_VERDICTS"' EXIT
rm -rf "$GRIDCAST_KEY_FILE" "$GRIDCAST_VERDICTS"
mkdir -m 700 "$GRIDCAST_VERDICTS"
(umask 077 && set -C && head -c 32 /dev/urandom > "$GRIDCAST_KEY_FILE")

# These flags keep the job going when a task or a whole machine dies, whatever the site's defaults.
# Bash would give it no input.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --export=ALL --mpi=none "$@" <&0 &
tasks=$!
requeue_at=
trap 'requeue_at=$((SECONDS + seconds_to_save)); kill -USR1 $tasks 2> /dev/null || true' USR1

# The SLURM_JOB_ID of an array's last member names the whole array.
job=${SLURM_ARRAY_JOB_ID:+${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID}
job=${job:-$SLURM_JOB_ID}

requeue() {
  # Slurm would requeue even a job that is being cancelled.
  case $(scontrol show job "$job") in *JobState=COMPLETING* | *JobState=CANCELLED*) exit 143 ;; esac
  echo "gridcast: requeueing job $job, because $1" >&2
  scontrol requeue "$job"
  exit 75
}

# `gridcast stop --at-checkpoint` makes this file. It gives the same exit code as the warning does.
was_told_to_stop() { [ -e "$GRIDCAST_VERDICTS/stop" ]; }

while kill -0 $tasks 2> /dev/null; do
  if [ -n "$requeue_at" ] && [ $SECONDS -ge "$requeue_at" ] && ! was_told_to_stop; then
    requeue "its time is up, though it has not saved since the warning"
  fi
  sleep 1 || true
done
code=0
wait $tasks || code=$?

# srun gives the highest of its tasks' codes, which may be that of a machine that was lost days ago.
verdict=
for known in 0 143 75 1 69; do
  if [ -e "$GRIDCAST_VERDICTS/$known" ]; then verdict=$known code=$known && break; fi
done
# A signal has ended the launchers. srun gives 253 if that was for lack of memory.
if [ -z "$verdict" ] && [ $code -gt 128 ]; then code=69; fi

if was_told_to_stop; then exit $code; fi
case $code in
  0 | 2 | 143) ;;  # It has finished, was refused, or was stopped for good.
  69) requeue "it has lost machines" ;;
  *) if [ -n "$requeue_at" ]; then requeue "its time is nearly up"; fi ;;
esac
exit $code
