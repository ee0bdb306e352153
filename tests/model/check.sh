#!/bin/bash
# Checks map_quorum.pml with spin (Debian: apt-get install spin). The model must hold, and fail without each rule.
set -euo pipefail
model=$(realpath "$(dirname "$0")/map_quorum.pml")
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

check_variant() {
  local expected_error_count=$1 variant=$2
  spin "-D$variant" -a "$model" >/dev/null
  cc -O2 -w -DSAFETY -o pan pan.c
  ./pan -w24 -m2000000 >result.txt || true
  printf '%-26s %s, %s\n' "$variant" "$(grep -o 'errors: [0-9]*' result.txt)" \
    "$(grep -o '[0-9.e+]* states, stored' result.txt)"
  grep -q "errors: $expected_error_count\$" result.txt
  ((expected_error_count > 0)) || ! grep -q 'not completed\|too small' result.txt
}

for variant in NO_EPOCH_RULE EPOCH_IGNORES_NEXT_VOTERS NO_CHANGE_RULE IGNORES_NEXT_VOTERS TWO_SILENT_SERVERS; do
  check_variant 1 "$variant"
done
check_variant 0 ALL_RULES
