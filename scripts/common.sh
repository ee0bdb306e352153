# Messages and machine sizing. Like the other files of this directory, this one is sourced by ./dev.

log_message() {
  printf 'dev: %s\n' "$*" >&2
}

exit_with_error() {
  log_message "error: $*"
  exit 1
}

has_command() {
  command -v "$1" >/dev/null
}

# Prints VALUE limited to the range from MINIMUM to MAXIMUM. MINIMUM takes precedence.
clamp_integer() {
  local value=$(($1 < $3 ? $1 : $3))
  echo $((value > $2 ? value : $2))
}

# The number of builds or other pools of jobs that run at once. They share the memory equally, and compete for the cores.
job_pool_count=1

# Prints how many jobs of CORES_PER_JOB cores and MEMORY_MIB_PER_JOB fit the machine, and at least 1.
get_job_count() {
  local cores_per_job=$1 memory_mib_per_job=$2 core_count memory_mib
  core_count=${CHAINPS_CORES:-$(env -u OMP_NUM_THREADS nproc)}
  memory_mib=$(awk '$1 == "MemAvailable:" { print int($2 / 1024) }' /proc/meminfo)
  clamp_integer $((core_count / cores_per_job)) 1 $((memory_mib / job_pool_count / memory_mib_per_job))
}
