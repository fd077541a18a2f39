#!/bin/bash
#SBATCH --job-name=steered
#SBATCH --nodes=64
#SBATCH --ntasks-per-node=31
#SBATCH --exclusive
#SBATCH --time=04:00:00
#SBATCH --open-mode=append

# Runs a simulation with steering, as an ordinary user. Submit it from a folder that all nodes share, with
# `livesteer` on the PATH and Slurm 22.05 or later:
#
#   sbatch examples/steered.sbatch                       # Saltmarsh
#   sbatch examples/steered.sbatch python my_model.py    # any other simulation
#   RUN=run-1234 sbatch examples/steered.sbatch ...      # carry on with an earlier job's run and log
#   RESTARTS=3 sbatch examples/steered.sbatch ...        # start the simulation again when it dies
#   SPARES=2 sbatch --no-kill examples/steered.sbatch .. # and keep the last two nodes to replace lost ones
#
# A simulation that is started again has the same command line, and must find its own checkpoint. Without --no-kill,
# Slurm ends a job that loses a node. This script runs on the first node, so the job is requeued if it loses that one.
#
# Ask for one task fewer than a node has cores, and the agent has a core to itself. Add --mpi=pmi2, or whatever
# your MPI needs, through SLURM_MPI_TYPE.
#
# The run's folder, and so its command log, may be on NFS or Lustre. A second job is refused while the first is
# running or suspended, and takes over from one that has ended or is unreachable. If `init` asks for --gone, set GONE.
# If a job ended before its gateway started, the next asks you to run `livesteer adopt` once.
set -euo pipefail

# After `sbatch --export=...`, srun would otherwise pass on only the variables that were named there.
export SLURM_EXPORT_ENV=ALL
# Slurm 22.05 to 23.02 don't pass `sbatch --cpus-per-task` on to srun.
[ -z "${SLURM_CPUS_PER_TASK:-}" ] || export SRUN_CPUS_PER_TASK=$SLURM_CPUS_PER_TASK
export LIVESTEER_DIR
LIVESTEER_DIR=$(realpath -m "${RUN:-run-$SLURM_JOB_ID}")
[ $# -gt 0 ] || set -- saltmarsh --patches 100000 --steps 0
spares=${SPARES:-0}
restarts=${RESTARTS:-$spares}
shm="${SHM:-/dev/shm}/livesteer-job-$SLURM_JOB_ID"

# A restart names its number of ranks. That is what --ntasks asked for, or else --ntasks-per-node on all but the spares.
allocated=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | wc -l)
nodes=$((allocated - spares))
per_node=${SLURM_NTASKS_PER_NODE:-1}
ranks=${SLURM_NTASKS:-$((allocated * per_node))}
if [ "$ranks" -eq $((allocated * per_node)) ]; then
    ranks=$((nodes * per_node))
elif [ -n "${SLURM_NTASKS_PER_NODE:-}" ] && [ "$ranks" -gt $((nodes * per_node)) ]; then
    echo "$ranks ranks don't fit on $nodes nodes at $per_node each; ask for more nodes, or for fewer spares" >&2
    exit 2
fi

# Cells and secrets follow from the host list. The gateway goes on the first node.
options=(--nodes "$SLURM_JOB_NODELIST" --cell-size "${CELL_SIZE:-32}" --port "${PORT:-7400}" --shm-dir "$shm")
[ ! -e "$LIVESTEER_DIR/cluster.json" ] || options+=(--resume)
[ -z "${GONE:-}" ] || options+=(--gone "$GONE")
roles=(gateway station agent)
if [ "$spares" -gt 0 ]; then
    options+=(--spares "$(scontrol show hostnames "$SLURM_JOB_NODELIST" | tail -n "$spares")")
    roles+=(spare)
fi
# Slurm's name for a node need not be an address, so it is asked for those.
scontrol --oneliner show nodes "$SLURM_JOB_NODELIST" |
    sed -E 's/^NodeName=(\S+).* NodeAddr=(\S+).*/\1 \2/' | livesteer init "${options[@]}" --addresses -

# Slurm's name for a node need not be its host name, so each task is told it.
as_node=(sh -c 'LIVESTEER_NODE=$SLURMD_NODENAME exec "$@"' task)

# A job that is cancelled or out of time can start no step to clean up, so the agents' tasks do it as they end.
tidily=(sh -c 'trap : INT TERM USR1 USR2; "$@"; rm -rf "$0"' "$shm")

# Slurm ends a job with SIGTERM to all of it. The roles then serve the closing ranks until just before its SIGKILL.
kill_wait=$(scontrol show config | awk '$1 == "KillWait" { print $3 }')
linger=$((kill_wait > 10 ? kill_wait - 5 : kill_wait / 2))

# On Slingshot, only a few steps on a node may use the fast network. The roles need only TCP, and from 23.02.1 can say so.
network=()
if scontrol show config | awk '$1 == "SwitchType" && $3 ~ /slingshot/ { found = 1 } END { exit !found }' &&
    printf '%s\n' 23.02.1 "$(scontrol show config | awk '$1 == "SLURM_VERSION" { print $3 }')" | sort -CV; then
    network=(--network=no_vni)
fi

# Runs one task on each host of a role, beside the ranks. A task that is lost takes no other with it.
# Every srun has a session of its own, where `scancel --full` doesn't reach it. It would answer by killing its tasks.
on_hosts() {
    local hosts="$LIVESTEER_DIR/hosts/$1" count
    count=$(wc -l < "$hosts")
    shift
    exec setsid srun --overlap --disable-status --mpi=none --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 \
        --nodelist="$(paste -sd, "$hosts")" --nodes="$count" --ntasks="$count" --ntasks-per-node=1 \
        ${network[@]+"${network[@]}"} "$@"
}

# The simulation ends first. srun passes SIGINT on to its tasks, but answers SIGTERM by killing them.
steps=()
trap : TERM USR1 USR2
finish() {
    kill -INT "${steps[@]}" 2> /dev/null || true
    wait_briefly
    on_hosts agent rm -rf "$shm" &
    wait_briefly
}

# An srun that had a task on a lost node never ends. A role takes 13 s at most.
wait_briefly() {
    local deadline=$((SECONDS + 15))
    while [ -n "$(jobs -rp)" ] && [ "$SECONDS" -lt "$deadline" ]; do sleep 0.1 || true; done
    kill -KILL $(jobs -rp) 2> /dev/null || true
    wait
}
trap finish EXIT

(on_hosts agent mkdir -p -m 700 "$shm")
[ "$spares" -eq 0 ] || (on_hosts spare mkdir -p -m 700 "$shm")
for role in "${roles[@]}"; do
    task=(livesteer "$role" --supervise --linger "$linger")
    [[ "$role" != agent && "$role" != spare ]] || task=("${tidily[@]}" "${task[@]}")
    on_hosts "$role" --output="$LIVESTEER_DIR/$role.log" --open-mode=append --label "${as_node[@]}" "${task[@]}" &
    steps+=($!)
done

# With --no-kill, a job that has lost this script's node would sit idle until its time is up.
if [ "$spares" -gt 0 ]; then
    on_hosts spare sh -c 'trap : USR1 USR2; trap "exit 0" INT TERM
        until sleep 20; left=$(squeue -h -j "$SLURM_JOB_ID" -t R -o %N) && [ -n "$left" ] &&
            names=$(scontrol show hostnames "$left") && ! echo "$names" | grep -qxF "$0"; do :; done
        scontrol requeue "$SLURM_JOB_ID"' "$(head -n 1 "$LIVESTEER_DIR/hosts/agent")" &
    steps+=($!)
fi

ready=(livesteer ready --timeout "${READY_S:-300}")
if ! "${ready[@]}" || ! (on_hosts agent "${as_node[@]}" "${ready[@]}" --agent); then
    tail -n 5 "$LIVESTEER_DIR"/{gateway,station,agent}.log >&2
    exit 1
fi

gateway=$(scontrol show node "$(head -n 1 "$LIVESTEER_DIR/hosts/gateway")" | sed -nE 's/.*NodeAddr=(\S+).*/\1/p')
echo "From a login node:  livesteer status --dir $LIVESTEER_DIR"
echo "For the console:    livesteer console --dir $LIVESTEER_DIR"
echo "From elsewhere:     ssh -L ${PORT:-7400}:$gateway:${PORT:-7400} LOGIN-NODE"

# `tend` also waits until the gateway has the run's last records and maps.
if [ "$restarts" -eq 0 ] && [ "$spares" -eq 0 ]; then
    # Slurm ends a job that has lost a node, so `tend` leaves it the time to.
    livesteer tend --lost-after 60 -- setsid srun --overlap --kill-on-bad-exit=1 "${as_node[@]}" "$@"
else
    # Each start reads the list of nodes again, since a spare may have joined it.
    livesteer tend --restarts "$restarts" -- \
        sh -c 'exec setsid srun --nodelist="$(paste -sd, "$LIVESTEER_DIR/hosts/agent")" "$@"' start \
        --overlap --kill-on-bad-exit=1 --nodes="$nodes" --ntasks="$ranks" "${as_node[@]}" "$@"
fi
