# Test groups. Each builds what it needs before it starts, and groups run in turn, so that tests with real processes
# and timeouts never compete with the compiler for CPU.

run_tests() {
  set_up_environment build development
  case ${1:-default} in
    default) run_default_groups ;;
    unit) run_unit_tests "${@:2}" ;;
    api) run_ctest release tests/api "${@:2}" ;;
    simulation) run_ctest hooks tests/simulation "${@:2}" ;;
    asan) run_ctest asan tests "${@:2}" ;;
    tsan) run_ctest tsan tests "${@:2}" ;;
    pytest) run_pytest "${@:2}" ;;
    lint) lint_files "${@:2}" ;;
    *) exit_with_error "unknown test group '$1'; expected unit, api, simulation, pytest, lint, asan or tsan" ;;
  esac
}

run_default_groups() {
  local groups=(unit api simulation pytest) group failed_groups=()
  if uses_conda; then groups+=(lint); else log_message "skipping lint, which requires a conda tool"; fi
  for group in "${groups[@]}"; do
    log_message "running ./dev test $group"
    SECONDS=0
    if "$root/dev" test "$group"; then log_message "$group passed in $SECONDS s"; else failed_groups+=("$group"); fi
  done
  ((${#failed_groups[@]} == 0)) || exit_with_error "failed test groups: ${failed_groups[*]}"
  log_message "all test groups passed: ${groups[*]}"
}

run_unit_tests() {
  if (($#)); then
    build_targets release "$1_test"
    "$1_test" "${@:2}"
  else
    run_ctest release tests/unit
  fi
}

# Builds the tests under SOURCE_DIRECTORY with PRESET, and runs them.
run_ctest() {
  local preset=$1 source_directory=$2
  build_targets "$preset" "$source_directory/all"
  ctest --test-dir "$(get_build_directory "$preset")/$source_directory" --parallel "$(get_job_count 1 2048)" \
    --output-on-failure --no-tests=error --timeout 900 "${@:3}"
}

run_pytest() {
  build_targets release chainps chainps_python
  build_targets hooks chainps
  (($#)) || set -- "$root/tests"
  CHAINPS_HOOKS_BINARY=$(get_build_directory hooks)/bin/chainps \
    python -m pytest --numprocesses "$(get_job_count 6 6144)" "$@"
}
