#!/bin/bash
#SBATCH --job-name=ldfs-checkpoint
#SBATCH --nodes=1000
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=4
#SBATCH --time=15
#
# Usage: sbatch bench/slurm_checkpoint.sh [SIZE]
# Writes and restores one checkpoint with a rank for each CPU. Every node needs ldfs, a client
# configuration and a synchronized clock, and the working directory must be shared.
set -euo pipefail

size=${1:-2TB}
rank_count=$((SLURM_NTASKS * SLURM_CPUS_PER_TASK))

# run_phase COMMAND RANK_OPTION
run_phase() {
  # shellcheck disable=SC2016  # Each task expands its own range of ranks.
  srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --output="$SLURM_JOB_ID-$1-%t.json" --error="$SLURM_JOB_ID-$1.log" bash -c \
    'first=$((SLURM_PROCID * SLURM_CPUS_PER_TASK))
     exec "$@" --ranks "$first-$((first + SLURM_CPUS_PER_TASK - 1))"' task \
    ldfs bench "$1" /benchmark "$2" "$rank_count" --size "$size" --json \
    --start-at $(($(date +%s) + 20))
  ldfs bench merge "$SLURM_JOB_ID-$1"-*.json
}

run_phase checkpoint --writers
run_phase restore --readers
ldfs rm /benchmark
