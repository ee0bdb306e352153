# Test groups. Each builds what it needs before it starts.

run_tests() {
  set_up_environment build development
  case ${1:-default} in
    default) run_groups "release hooks" "simulation lint" "unit api pytest" ;;
    all) run_groups "release hooks asan tsan fuzz" "simulation asan-simulation lint" "unit api pytest asan tsan fuzz" ;;
    *) run_group "$@" ;;
  esac
}

run_group() {
  case $1 in
    unit) run_unit_tests "${@:2}" ;;
    api) run_ctest release tests/api "${@:2}" ;;
    simulation) run_ctest hooks tests/simulation "${@:2}" ;;
    asan | tsan) run_sanitizer_tests "$@" ;;
    # This omits the sweeps, the seeded bugs and every other seed of a scenario. The group simulation runs them all.
    asan-simulation)
      GTEST_FILTER='-*/SeededBug.*:RandomRun.FixedSeeds*' CHAINPS_SEED_STRIDE=2 \
        run_ctest asan tests/simulation --exclude-regex '^seeded_' "${@:2}"
      ;;
    fuzz) run_fuzzers "${@:2}" ;;
    large) run_large_tests ;;
    pytest) run_pytest "${@:2}" ;;
    lint) lint_files "${@:2}" ;;
    *) exit_with_error "unknown test group '$1'; see ./dev help" ;;
  esac
}

# Builds PRESETS and runs CONCURRENT_GROUPS, whose results depend on no clock, all at once. Then runs TIMED_GROUPS in
# turn, so that tests with real processes and timeouts never compete with a compiler for CPU.
run_groups() {
  local presets=$1 concurrent_groups=$2 timed_groups=$3 preset group failure_file=$root/build/failed_steps.txt
  mkdir -p "$root/build" && rm -f "$failure_file"
  (
    job_pool_count=$(wc -w <<<"$presets lint")
    for preset in $presets; do run_step "build-$preset" build_test_targets "$preset" & done
    for group in $concurrent_groups; do run_step "$group" run_group "$group" & done
    wait
  )
  for group in $timed_groups; do run_step "$group" run_group "$group"; done
  if [[ -f $failure_file ]]; then exit_with_failures; fi
  log_message "no test group failed"
}

# Runs COMMAND and copies its output to build/NAME.log. Appends NAME to $failure_file if COMMAND fails.
run_step() {
  local name=$1 start_s=$SECONDS result=passed
  if [[ $name == lint || $name == *fuzz ]] && ! uses_conda; then
    log_message "skipping $name, which requires a conda tool"
    return
  fi
  log_message "running $name"
  # COMMAND is a background job, because Bash ignores `set -e` throughout the left side of ||.
  { "${@:2}" 2>&1 | tee "$root/build/$name.log"; } &
  wait $! || { result=failed && echo "$name" >>"$failure_file"; }
  log_message "$name $result in $((SECONDS - start_s)) s"
}

exit_with_failures() {
  local name
  while read -r name; do
    log_message "failures in build/$name.log:"
    grep -E -m 30 '^E  |FAILED|Failure$|error:|^SUMMARY' "$root/build/$name.log" | cut -c 1-300 >&2 || true
  done <"$failure_file"
  exit_with_error "failed steps: $(paste -sd ' ' "$failure_file")"
}

# Builds all that the test groups need from PRESET.
build_test_targets() {
  case $1 in
    release) build_targets release all chainps_python ;;
    hooks) build_targets hooks chainps tests/simulation/all ;;
    asan | tsan) build_targets "$1" tests/all ;;
    fuzz) build_targets fuzz tests/fuzz/all ;;
  esac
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
  ctest --test-dir "$(get_build_directory "$preset")/$source_directory" --parallel "$(get_job_count 1 1024)" \
    --output-on-failure --no-tests=error --timeout 2400 "${@:3}"
}

run_pytest() {
  build_targets release chainps chainps_library chainps_python history_recorder step_killer sync_delayer \
    clock_stepper
  build_targets hooks chainps
  (($#)) || set -- "$root/tests"
  CHAINPS_HOOKS_BINARY=$(get_build_directory hooks)/bin/chainps run_pytest_workers "$@"
}

run_pytest_workers() {
  local scheduler=worksteal
  uses_conda || scheduler=load # Debian 12 has pytest-xdist 3.1, and worksteal requires 3.2.
  python -m pytest --numprocesses "$(get_job_count 2 6144)" --dist "$scheduler" --durations 10 "$@"
}

# Runs the unit and API tests and, unless CTEST_ARGUMENTs select tests, the Python tests marked "sanitized".
# Reports go to files, because nothing checks the exit status of a server that a test kills.
run_sanitizer_tests() {
  local preset=$1 build_directory report_directory
  build_directory=$(get_build_directory "$preset")
  report_directory=$build_directory/reports
  build_test_targets "$preset"
  build_targets release chainps_python
  rm -rf "$report_directory" && mkdir "$report_directory"
  export {ASAN,UBSAN,TSAN}_OPTIONS="log_path='$report_directory/report'"
  TSAN_OPTIONS+=" suppressions='$root/tests/tsan_suppressions.txt'"
  (
    trap 'find "$report_directory" -type f -exec cat {} + >&2' EXIT
    # Sanitizers distort the resident memory and the evictions that these suites assert on.
    export GTEST_FILTER='-OverloadTest.*:LargeCallTest.*'
    # This sweep of a pure function would take minutes. The other tests of its suite run the same code.
    GTEST_FILTER+=':PlacementHistory.TheSharesAreEvenAfterAnyHistory'
    # UBSan opens a pipe to probe an object's vptr, so without a free descriptor it reports every vptr as invalid.
    [[ $preset != asan ]] || GTEST_FILTER+=':Supervisor.*WithoutAFreeDescriptor'
    # The group asan-simulation has the simulator's tests and the seeded bugs, which use one thread.
    run_ctest "$preset" tests --exclude-regex 'simulation_test|^seeded_' "${@:2}"
    (($# > 1)) || PATH=$build_directory/bin:$PATH run_pytest_workers "$root/tests/cluster" -m sanitized
  )
  rmdir "$report_directory" 2>/dev/null || exit_with_error "$preset wrote reports to $report_directory"
}

# Runs every fuzzer, or only NAME_fuzzer, for DURATION_S. Corpora, logs and failing inputs go to build/fuzz/runs/.
run_fuzzers() {
  local duration_s=${1:-20} source name output pid pids=() failure_count=0
  uses_conda || exit_with_error "fuzz requires micromamba, mamba or conda"
  build_test_targets fuzz
  for source in "$root"/tests/fuzz/${2:-*}_fuzzer.cc; do
    name=$(basename "$source" .cc)
    output=$(get_build_directory fuzz)/runs/$name
    mkdir -p "$output/corpus"
    (
      trap 'tail -n $(($? ? 60 : 1)) "$output/log" | sed "s/^/$name: /"' EXIT
      "$(get_build_directory fuzz)/bin/$name" -max_total_time="$duration_s" -seed=1 -timeout=60 \
        -artifact_prefix="$output/" "$output/corpus" 2>"$output/log"
    ) &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || ((++failure_count)); done
  ((failure_count == 0)) || exit_with_error "$failure_count fuzzers failed"
}

# Copies more than 4 GiB, then makes the largest calls in a network namespace whose links share 1 Gbit/s. Then runs
# the Python tests marked "large", one at a time.
run_large_tests() {
  build_targets release api_test
  api_test --gtest_also_run_disabled_tests --gtest_filter='LargeCallTest.DISABLED_*'
  unshare --map-root-user --net sh -ec 'ip link set lo up
    tc qdisc add dev lo root tbf rate 1gbit burst 1mb latency 20ms
    api_test --gtest_filter="LargeCallTest.*"'
  run_pytest "$root/tests" -m large --numprocesses 0
}
