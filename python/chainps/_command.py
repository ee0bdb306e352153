"""Runs the `chainps` command."""

import os
import shutil
import subprocess
import sysconfig

from chainps.errors import Error, InvalidArgumentError, NotFoundError

_USAGE_EXIT_CODE = 2


def make_command(subcommand: str, *operands: str, **options: object) -> list[str]:
    # A wheel installs the command beside the interpreter, which need not be on PATH.
    executable = shutil.which("chainps", path=os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()]))
    if executable is None:
        raise NotFoundError("the chainps command is not on PATH")
    flags = [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in options.items()
        if value is not None and value is not False
    ]
    return [executable, *subcommand.split(), *flags, *(["--", *operands] if operands else [])]


def check_exit_code(exit_code: int, output: str) -> None:
    if exit_code != 0:
        error_class = InvalidArgumentError if exit_code == _USAGE_EXIT_CODE else Error
        raise error_class(output.strip() or f"chainps exited with code {exit_code}")


def run_command(subcommand: str, *operands: str, **options: object) -> str:
    result = subprocess.run(make_command(subcommand, *operands, **options), capture_output=True, errors="replace")
    check_exit_code(result.returncode, result.stdout + result.stderr)
    return result.stdout
