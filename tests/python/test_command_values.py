"""A line of a file is one value, and so is an argument."""

import subprocess

import numpy as np
import pytest

LINE_ENDS = ["\n", "\r\n", "\r", "\r\r\n", "\n \t\n"]


def run_command(cluster, *arguments, text=""):
    command = ["chainps", *arguments, "--cluster", cluster.cluster_file]
    result = subprocess.run(command, input=text.encode(), capture_output=True, timeout=120)
    return result.returncode, (result.stdout + result.stderr).decode()


def list_shards(queue):
    queue.seal()
    return sorted(queue.iterate_batches(lambda name, _: [name]))


@pytest.mark.parametrize("line", ["3\t7", "      2 3", "1 234 567", "3,7", "3.0", "id"])
def test_an_ambiguous_id_deletes_no_row(cluster, table, line):
    table.assign(range(10), np.ones((10, 2)))
    arguments = ["delete-rows", "--table", table.name, "--ids-file", "-"]
    exit_code, output = run_command(cluster, *arguments, text=f"5\r\n\r\n{line}\r\n")
    assert exit_code == 1 and "line 3 must be one decimal 64-bit integer" in output
    assert table.count_rows() == 10


@pytest.mark.parametrize("line_end", LINE_ENDS)
def test_ids_may_have_any_line_end_and_outer_spaces(cluster, table, line_end):
    table.assign([1, 2, 3, -1], np.ones((4, 2)))
    text = line_end.join(["\ufeff1", " 2\t", "-1"])
    assert run_command(cluster, "delete-rows", "--table", table.name, "--ids-file", "-", text=text)[0] == 0
    assert table.list_ids().tolist() == [3]


@pytest.mark.parametrize("line", ["b ", " b", "b\t17", '"b"', "b\u00a0", "\u200bb", "b\0"])
def test_an_ambiguous_shard_name_adds_no_shard(cluster, client, name, line):
    queue = client.create_queue(name)
    exit_code, output = run_command(cluster, "queue", "add", name, "--shards-file", "-", text=f"a\r{line}\r")
    assert exit_code == 1 and "line 2 must be one name" in output
    assert queue.get_progress().shard_count == 0


@pytest.mark.parametrize("line_end", LINE_ENDS)
def test_shard_names_may_have_any_line_end(cluster, client, name, line_end):
    queue = client.create_queue(name)
    names = ["a b,c", "[d]", "\u00e9"]
    text = "\ufeff" + line_end.join([*names, ""])
    assert run_command(cluster, "queue", "add", name, "--shards-file", "-", text=text)[0] == 0
    assert list_shards(queue) == sorted(names)


def test_an_argument_in_brackets_is_one_value(cluster, client, name):
    queue, names = client.create_queue(f"[{name}]"), ["[1,2]", "[]", "[[aa]]", "[3]", "part[0]"]
    assert run_command(cluster, "queue", "add", f"[{name}]", *names)[0] == 0
    assert list_shards(queue) == sorted(names)

    tables = [client.create_table(table_name, 1) for table_name in (name, f"[{name}]")]
    client.assign(dict.fromkeys(tables, ([1], [[1]])))
    assert run_command(cluster, "delete-rows", f"--table=[{name}]", "--ids-file", "-", text="1")[0] == 0
    assert [table.count_rows() for table in tables] == [1, 0]


@pytest.mark.parametrize("number", ["010", "+010", " 010"])
def test_a_number_with_a_leading_zero_is_decimal(cluster, table, number):
    assert (
        "min_push_count 10,"
        in run_command(cluster, "alter-table", "--table", table.name, "--min-push-count", number)[1]
    )
