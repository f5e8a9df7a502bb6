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

# The SLURM_JOB_ID of an array's last member names the whole array.
job=${SLURM_ARRAY_JOB_ID:+${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID}
job=${job:-$SLURM_JOB_ID}
first_machine=${SLURMD_NODENAME:-}

# Each start of the job has its own files, since the script of an earlier one may yet wake.
restarts=${SLURM_RESTART_COUNT:-0}
GRIDCAST_KEY_FILE=$PWD/.gridcast-key-$SLURM_JOB_ID-$restarts
GRIDCAST_VERDICTS=$PWD/.gridcast-verdicts-$SLURM_JOB_ID-$restarts
export GRIDCAST_KEY_FILE GRIDCAST_VERDICTS GRIDCAST_STOP_SIGNAL=USR1
tidy() { rm -rf "$GRIDCAST_KEY_FILE" "$GRIDCAST_VERDICTS"; }
trap tidy EXIT
rm -rf .gridcast-{key,verdicts}-"$SLURM_JOB_ID"-*
mkdir -m 700 "$GRIDCAST_VERDICTS"
: > "$GRIDCAST_VERDICTS/no-warning"
(umask 077 && set -C && head -c 32 /dev/urandom > "$GRIDCAST_KEY_FILE")

# The folder is listed, since NFS remembers that a file was not there.
has_verdict() { ls "$GRIDCAST_VERDICTS" | grep -qxE "$1"; }

# `gridcast stop --at-checkpoint` makes this file. It gives the same exit code as the warning does.
was_told_to_stop() { has_verdict stop; }

# The launchers look for this file. Slurm would give a signal to every process of every rank.
# It is renamed into place, which a full quota allows.
warn() { mv "$GRIDCAST_VERDICTS"/{no-warning,warning} 2> /dev/null || true; }

# Slurm would requeue even a job that is being cancelled, or that has been requeued already.
exit_unless_still_ours() {
  case $(scontrol show job "$job") in
    *JobState=COMPLETING* | *JobState=CANCELLED* | *JobState=PENDING*) exit 143 ;;
    *"Restarts=$restarts "*) ;;
    *Restarts=*) exit 143 ;;
  esac
}

requeue() {
  exit_unless_still_ours
  echo "gridcast: requeueing job $job, because $1" >&2 || true
  scontrol requeue "$job"
  exit 75
}

# If Slurm kills this script, as on a machine that is marked down, the job fails. A job that is
# cancelled shows no such reason.
requeue_if_script_was_killed() {
  if [ -d "$GRIDCAST_VERDICTS" ] && ! has_verdict 'stop|143' &&
    scontrol show job "$job" | grep -qE 'Reason=(JobLaunchFailure|RaisedSignal)'; then
    scontrol requeue "$job"
    tidy
  fi
}

# With --no-kill, Slurm keeps a job that has lost this script's machine, and never requeues it. So
# each machine has a deputy. They take turns, so that Slurm is asked once in 10 s.
deputize() {
  trap '' USR1 USR2 PIPE
  trap 'requeue_if_script_was_killed; exit' TERM
  local turn=$((SLURM_PROCID + 1)) left machines
  while sleep $((10 * turn)) && [ -d "$GRIDCAST_VERDICTS" ]; do
    turn=$SLURM_STEP_NUM_TASKS
    read -r left machines < <(squeue -h -t RUNNING -j "$job" -o '%L %N') || continue
    # Slurm takes minutes to find a machine dead, and the limit may come first.
    if [[ $left == 0:[01]? || $left == INVALID ]]; then
      has_verdict 'stop|143' || requeue "its time is up"
    fi
    machines=$(scontrol show hostnames "$machines") || continue
    if grep -qxF "$first_machine" <<< "$machines"; then continue; fi
    trap tidy EXIT
    warn
    for ((left = seconds_to_save; left > 0; --left)); do
      if has_verdict '[0-9]+'; then break; fi
      sleep 1
    done
    # A run that has finished is requeued too, since only its script can give Slurm the 0.
    has_verdict 'stop|143' || requeue "it has lost the machine of its script"
    until has_verdict '[0-9]+'; do sleep 1; done
    exit_unless_still_ours
    scancel "$job"
  done
}

requeue_at=
trap 'requeue_at=$((SECONDS + seconds_to_save)); warn' USR1
# This machine is being shut down or taken from the job, or else the job is being cancelled.
trap 'has_verdict "stop|0|143" || requeue "the machine of its script is leaving"' TERM

# These flags keep the job going when a task or a whole machine dies, whatever the site's defaults.
flags=(--no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --export=ALL --mpi=none)
srun "${flags[@]}" "$@" <&0 &  # Bash would give it no input.
tasks=$!

deputies=
while sleep 1 || true; kill -0 $tasks 2> /dev/null; do
  if [ -z "$deputies" ] && [ "${SLURM_JOB_NUM_NODES:-1}" -gt 1 ]; then
    srun "${flags[@]}" --overlap --quiet --job-name=deputies --output=none --error=none bash -c "
      $(declare -p job first_machine restarts seconds_to_save; declare -f)
      deputize" &
    deputies=$!
  fi
  if [ -n "$requeue_at" ] && [ $SECONDS -ge "$requeue_at" ] && ! was_told_to_stop; then
    requeue "its time is up, though it has not saved since the warning"
  fi
done
code=0
wait $tasks || code=$?

# srun gives the highest of its tasks' codes, which may be that of a machine that was lost days ago.
verdict=
for known in 0 143 74 75 1 69; do
  if has_verdict $known; then verdict=$known code=$known && break; fi
done
# One machine may have given up long before the others lacked machines.
if [ "$verdict" = 1 ] && ! has_verdict finished &&
  [ "$GRIDCAST_VERDICTS/69" -nt "$GRIDCAST_VERDICTS/1" ]; then
  code=69
fi
# A signal has ended the launchers. srun gives 253 if that was for lack of memory.
if [ -z "$verdict" ] && [ $code -gt 128 ]; then code=69; fi

if was_told_to_stop; then exit $code; fi
case $code in
  0 | 2 | 143) ;;  # It has finished, was refused, or was stopped for good.
  69) requeue "it has lost machines" ;;
  *) if [ -n "$requeue_at" ]; then requeue "its time is nearly up"; fi ;;
esac
exit $code
