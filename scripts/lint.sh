# Formatters and linters. Their output depends on their version, so they run only from the pinned conda environment.

set_up_linters() {
  uses_conda || exit_with_error "lint and format require micromamba, mamba or conda"
  set_up_environment build development
}

# Sorts each FILE, or by default every source file, into one array per tool, and changes to the checkout's root.
classify_files() {
  local file
  cpp_files=() tidy_files=() python_files=() typed_python_files=() shell_files=()
  for file in "$@"; do
    [[ -e $file ]] || exit_with_error "no such file: $file"
  done
  while IFS= read -r file; do
    case $file in
      *.cc) cpp_files+=("$file") tidy_files+=("$file") ;;
      *.h) cpp_files+=("$file") tidy_files+=(${1:+"$file"}) ;; # A full run checks a header where it is included.
      tests/*.py) python_files+=("$file") ;;
      *.py | *.pyi) python_files+=("$file") typed_python_files+=("$file") ;;
      dev | .ci/run | scripts/*.sh) shell_files=(dev .ci/run) ;;
    esac
  done < <(list_files "$@")
  cd "$root" || exit
}

# Prints the files under each PATH, or by default the files that git does not ignore, relative to the checkout's root.
list_files() {
  if (($#)); then
    find "$@" -type f -exec realpath --relative-to "$root" {} +
  else
    git -C "$root" ls-files --cached --others --deleted --exclude-standard | sort | uniq --unique
  fi
}

run_clang_tidy() {
  "$root/dev" build lint build.ninja >/dev/null || return
  printf '%s\0' "$@" | xargs -0 -n 1 -P "$(get_job_count 1 1024)" clang-tidy -p "$(get_build_directory lint)" --quiet
}

lint_files() {
  local failed_tools=()
  set_up_linters
  classify_files "$@"
  if ((${#cpp_files[@]})); then
    clang-format --dry-run --Werror "${cpp_files[@]}" || failed_tools+=(clang-format)
    run_clang_tidy "${tidy_files[@]}" || failed_tools+=(clang-tidy)
  fi
  if ((${#python_files[@]})); then
    ruff check --quiet "${python_files[@]}" || failed_tools+=(ruff-check)
    ruff format --quiet --diff "${python_files[@]}" || failed_tools+=(ruff-format)
  fi
  if ((${#typed_python_files[@]})); then
    python -m mypy --no-error-summary "${typed_python_files[@]}" || failed_tools+=(mypy)
  fi
  if ((${#shell_files[@]})); then
    shellcheck --external-sources --check-sourced "${shell_files[@]}" || failed_tools+=(shellcheck)
  fi
  ((${#failed_tools[@]} == 0)) || exit_with_error "failed linters: ${failed_tools[*]}"
}

format_files() {
  set_up_linters
  classify_files "$@"
  if ((${#cpp_files[@]})); then clang-format -i "${cpp_files[@]}"; fi
  if ((${#python_files[@]})); then
    ruff check --quiet --select I --fix "${python_files[@]}"
    ruff format --quiet "${python_files[@]}"
  fi
}
