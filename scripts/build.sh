# Configures and builds the presets of CMakePresets.json.

get_build_directory() {
  if [[ $1 == release ]]; then echo "$root/build"; else echo "$root/build/$1"; fi
}

# Builds each TARGET of PRESET. Concurrent builds of one preset run in turn.
build_targets() (
  local preset=$1 build_directory
  build_directory=$(get_build_directory "$preset")
  mkdir -p "$build_directory"
  exec 9<"$build_directory" </dev/null
  flock 9
  configure_preset "$preset" "$build_directory"
  # ccache needs this sloppiness to cache compilations that use a precompiled header.
  CCACHE_BASEDIR=$root CCACHE_SLOPPINESS=pch_defines,time_macros \
    cmake --build "$build_directory" --parallel "$(get_job_count 1 1536)" --target "${@:2}"
)

# Ninja reruns CMake when a CMake file changes, but does not notice a new compiler, Python, preset or checkout path.
configure_preset() {
  local preset=$1 stamp_file=$2/configuration.stamp configuration
  configuration="$root $CXX $(type -P python || true) $(cksum <"$root/CMakePresets.json")"
  if [[ -f $stamp_file && $(<"$stamp_file") == "$configuration" ]]; then return; fi
  cmake -S "$root" --preset "$preset" --fresh --log-level WARNING >/dev/null
  echo "$configuration" >"$stamp_file"
}
