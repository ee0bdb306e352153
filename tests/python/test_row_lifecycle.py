"""delete_rows and RowPolicy."""

import subprocess
import time

import numpy as np
import pytest

import chainps

IDS = np.arange(64)  # They reach every range.
ONES = np.ones((len(IDS), 2))


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_a_deleted_row_is_like_one_that_was_never_written(client, name):
    table = client.create_table(name, 2, chainps.Adagrad(lr=1), chainps.Normal())
    initial_rows = table.pull(IDS)
    table.push(IDS, ONES)
    trained_rows = table.pull(IDS)
    table.delete_rows([*IDS[::2], 0, 1000])
    assert (table.pull(IDS[::2]) == initial_rows[::2]).all()
    assert (table.pull(IDS[1::2]) == trained_rows[1::2]).all()
    assert table.list_ids().tolist() == IDS[1::2].tolist()
    assert table.count_rows() == len(IDS) // 2
    table.push(IDS[::2], ONES[::2])
    assert (table.pull(IDS) == trained_rows).all()


def test_a_deletion_is_one_push_over_several_tables(cluster, client, name):
    user, item, dropped = (client.create_table(f"{name}.{index}", 2) for index in range(3))
    client.push(dict.fromkeys([user, item], (IDS, ONES)))
    client.drop_table(dropped.name)
    with pytest.raises(chainps.NotFoundError):
        client.delete_rows({user: IDS, dropped: [0]})
    assert user.count_rows() == len(IDS)

    client.delete_rows({user: IDS, item: IDS[1:]}, step=10)
    client.flush()
    with cluster.connect() as other:
        other.get_table(user.name).push(5, [1, 1])
    client.delete_rows({user: IDS, item: IDS[1:]}, step=10)
    assert (user.list_ids().tolist(), item.list_ids().tolist(), client.last_step) == ([5], [0], 10)
    with pytest.raises(chainps.ConflictError):
        client.delete_rows({user: IDS, item: IDS[:-1]}, step=10)


def test_invalid_deletions_are_refused(client, table):
    with pytest.raises(chainps.InvalidArgumentError, match="dense tensor"):
        client.create_tensor(f"{table.name}.dense", 4).delete_rows([0])
    for ids in (None, [0.5]):
        with pytest.raises(chainps.ArgumentTypeError):
            table.delete_rows(ids)
    assert client.last_step == 0


def test_the_command_deletes_all_ids_of_a_file_or_none(cluster, client, name, tmp_path):
    tables = [client.create_table(f"{name}.{index}", 2) for index in range(2)]
    client.push(dict.fromkeys(tables, ([1, 2, 3, 2**64 - 2, 2**64 - 1], np.ones((5, 2)))))

    def run_delete_rows(content, *names):
        (tmp_path / "ids").write_bytes(content)
        command = ["chainps", "delete-rows", "--cluster", cluster.cluster_file, "--ids-file", tmp_path / "ids"]
        return subprocess.run([*command, *(f"--table={name}" for name in names)], capture_output=True, text=True)

    assert 'line 2 must be one decimal 64-bit integer, got "3.0"' in run_delete_rows(b"2\n3.0\n", tables[0].name).stderr
    assert "does not exist" in run_delete_rows(b"2\n", tables[0].name, "missing").stderr
    content = b"\xef\xbb\xbf1\r\n\r\n-1\r\n18446744073709551614\r\n1"
    assert run_delete_rows(content, *(table.name for table in tables)).returncode == 0
    assert [table.list_ids().tolist() for table in tables] == [[2, 3], [2, 3]]


def test_only_rows_without_writes_expire(client, table):
    table.push(IDS, ONES)
    kept = client.create_table(f"{table.name}.kept", 2, row_policy=chainps.RowPolicy(ttl_s=3600))
    kept.push(IDS, ONES)
    client.alter_table(table.name, row_policy=chainps.RowPolicy(ttl_s=1))
    wait_until(lambda: not table.pull(IDS).any())
    wait_until(lambda: table.count_rows() == 0)  # It includes expired rows until their sweep.
    assert kept.count_rows() == len(IDS)


def test_an_id_gets_its_row_with_the_nth_push(client, name):
    table = client.create_table(name, 2, chainps.SGD(lr=1), row_policy=chainps.RowPolicy(min_push_count=3))
    table.assign(100, [5, 5])
    for _ in range(2):
        table.push([*IDS, *IDS], [*ONES, *ONES])
    assert table.list_ids().tolist() == [100]
    assert (client.push_pull({table: (IDS, ONES)}, {table: IDS})[table] == -1).all()
    assert table.count_rows() == len(IDS) + 1


def test_max_row_count_bounds_a_table(client, name):
    table = client.create_table(name, 2, row_policy=chainps.RowPolicy(max_row_count=2000))
    table.push(np.arange(10_000), np.ones((10_000, 2)))
    wait_until(lambda: table.count_rows() <= 2000)
    assert table.count_rows() > 1000
