"""Another program deletes, moves or replaces the data directory of a running server, or its files."""

import shutil
import signal
import time

import numpy as np
import pytest
from harness import TIMEOUT_S, get_error, wait_until

import chainps

IDS = np.arange(200)


def increment_rows(cluster, timeout=30):
    """Adds 1 to every row, and returns the distinct values of the rows."""
    with chainps.connect(cluster.file, "trainer", timeout=timeout) as client:
        table = client.create_table("item", 1, chainps.SGD(lr=1))
        table.push(IDS, -np.ones((len(IDS), 1)))
        return set(table.pull(IDS)[:, 0])


def list_directories(cluster):
    return [cluster.get_data_directory(name) for name in cluster.servers]


def delete_files(directory, pattern="*"):
    for path in list(directory.glob(pattern)):
        path.unlink(missing_ok=True)


def wait_for_exits(cluster, *names):
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in names] == [0] * len(names)


def stop_servers(cluster):
    cluster.run_command("stop")
    wait_for_exits(cluster, *cluster.servers)


def start_synced_epochs(cluster):
    """With memory durability, stops one of three servers, so that the others sync pushes to disk. Returns those."""
    stopped, *running = cluster.servers
    cluster.signal_nodes(signal.SIGINT, stopped)
    wait_for_exits(cluster, stopped)
    directories = [cluster.get_data_directory(name) for name in running]
    wait_until(lambda: all(len(list(directory.glob("*.snapshot"))) >= 3 for directory in directories))
    return running


def assert_push_is_not_acknowledged(cluster, interfere):
    """Calls `interfere` between two pushes of a new client, of which the first adds 1 and the second adds 0."""
    client = chainps.connect(cluster.file, timeout=10)
    table = client.get_table("item")
    table.push(IDS, -np.ones((len(IDS), 1)))
    client.flush()
    interfere()
    with pytest.raises(chainps.TimeoutError):
        table.push(IDS, np.zeros((len(IDS), 1)), timeout=4)
    cluster.wait_for_status(lambda status: "have been deleted" in str(status))
    return client


@pytest.mark.parametrize("thread_count", [2, 8])  # Of 8 threads, most have no replica.
@pytest.mark.parametrize("pattern", ["*", "*.snapshot", "disk-id"])
def test_stop_saves_the_model_after_its_files_were_deleted(namespace_cluster, pattern, thread_count):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3, thread_count=thread_count)
    increment_rows(cluster)
    for directory in list_directories(cluster):
        delete_files(directory, pattern)
    stop_servers(cluster)
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {2}
    cluster.wait_for_status(lambda status: status["healthy"])
    cluster.restart_nodes(*cluster.servers)
    assert increment_rows(cluster) == {3}


def test_deleted_snapshots_are_written_again_before_the_next_acknowledgement(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3)
    increment_rows(cluster)
    for directory in list_directories(cluster):
        delete_files(directory, "*.snapshot")
    increment_rows(cluster)
    cluster.restart_nodes(*cluster.servers)
    assert increment_rows(cluster) == {3}


def test_a_spare_replaces_a_server_whose_directory_was_deleted(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3, spares=1)
    increment_rows(cluster)
    name = cluster.get_chain()[0]
    shutil.rmtree(cluster.get_data_directory(name))
    assert increment_rows(cluster) == {2}
    cluster.wait_for_status(lambda status: status["healthy"] and name not in cluster.get_chain())
    assert not cluster.get_data_directory(name).exists()


@pytest.mark.parametrize("ending", ["stop", "crash"])
@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_no_push_is_acknowledged_after_a_move_to_another_file_system(namespace_cluster, durability, ending):
    """After a stop the original paths have every acknowledged push, and after a crash the moved directories do."""
    cluster = namespace_cluster
    cluster.start("--durability", durability, ranges=3, thread_count=1)
    increment_rows(cluster)
    names = cluster.servers if durability == "disk" else start_synced_epochs(cluster)
    directories = [cluster.get_data_directory(name) for name in names]

    def move_by_copy():
        cluster.pause_nodes(*names)
        for directory in directories:
            shutil.copytree(directory, directory.with_suffix(".moved"))
            shutil.rmtree(directory)
        cluster.resume_nodes(*names)

    client = assert_push_is_not_acknowledged(cluster, move_by_copy)
    assert not any(directory.exists() for directory in directories)
    if ending == "stop":
        stop_servers(cluster)
    else:
        cluster.kill_nodes(*names)
        for directory in directories:
            directory.with_suffix(".moved").rename(directory)
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {3}
    client.close()


def test_no_epoch_is_synced_into_deleted_directories(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3)
    increment_rows(cluster)
    paused, *running = cluster.servers

    def delete_directories_and_pause_server():
        for name in running:
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.pause_nodes(paused)

    client = assert_push_is_not_acknowledged(cluster, delete_directories_and_pause_server)
    cluster.signal_nodes(signal.SIGINT, *running)
    wait_for_exits(cluster, *running)
    cluster.start_nodes(*running)
    assert increment_rows(cluster) == {3}  # These pushes are synced, and the only copy after the crash.
    cluster.restart_nodes(*running)
    cluster.resume_nodes(paused)
    assert increment_rows(cluster) == {4}
    client.close()


def test_stop_fails_while_no_directory_can_take_the_save(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3)
    increment_rows(cluster)
    for directory in list_directories(cluster):
        shutil.rmtree(directory)
        directory.write_text("")
    assert "cannot write to data directory" in get_error("stop", "--cluster", cluster.file)
    for directory in list_directories(cluster):
        directory.unlink()
    wait_for_exits(cluster, *cluster.servers)
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {2}


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_renamed_directories_get_all_later_pushes(namespace_cluster, durability):
    cluster = namespace_cluster
    cluster.start("--durability", durability, ranges=3, thread_count=1)
    increment_rows(cluster)
    directories = list_directories(cluster)
    moved_directories = [directory.rename(directory.with_suffix(".moved")) for directory in directories]
    old_files = set(moved_directories[0].glob("*.snapshot"))
    with chainps.connect(cluster.file, timeout=TIMEOUT_S) as client:
        table = client.create_table("large", 256)

        def trigger_compaction():
            table.assign(range(4000), np.ones((4000, 256)))
            return set(moved_directories[0].glob("*.snapshot")) - old_files

        if durability == "disk":
            wait_until(trigger_compaction)
    increment_rows(cluster)
    stop_servers(cluster)
    for directory, moved_directory in zip(directories, moved_directories, strict=True):
        assert not directory.exists()
        moved_directory.rename(directory)
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {3}


@pytest.mark.parametrize("replacement", ["directory", "parent_link", "copy"])
@pytest.mark.parametrize("state", ["memory", "synced", "disk"])
def test_stop_saves_to_a_replacement_at_the_original_path(namespace_cluster, state, replacement):
    cluster = namespace_cluster
    cluster.start("--durability", "disk" if state == "disk" else "memory", ranges=3, thread_count=1)
    increment_rows(cluster)
    names = start_synced_epochs(cluster) if state == "synced" else cluster.servers
    old_directories = []
    for directory in map(cluster.get_data_directory, names):
        path = directory.parent if replacement == "parent_link" else directory
        old_directories.append(path.rename(path.with_suffix(".old")))
        if replacement == "parent_link":
            path.with_suffix(".new").mkdir()
            path.symlink_to(path.with_suffix(".new"))
        elif replacement == "copy":
            cluster.pause_nodes(*names)  # No file disappears during the copy.
            shutil.copytree(old_directories[-1], path)
            cluster.resume_nodes(*names)
        else:
            path.mkdir()
    increment_rows(cluster)
    stop_servers(cluster)
    for directory in old_directories:
        assert not list(directory.rglob("*.stopped"))
        shutil.rmtree(directory)
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {3}


def test_a_replacement_gets_the_files_that_the_server_has_not_loaded(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3, thread_count=1)
    increment_rows(cluster)
    stop_servers(cluster)
    cluster.kill_nodes(*cluster.managers)
    cluster.start_nodes(*cluster.servers)
    wait_until(lambda: all(cluster.read_log(name).count("listens on") == 2 for name in cluster.servers))
    for directory in list_directories(cluster):
        directory.rename(directory.with_suffix(".old"))
        directory.mkdir()
    cluster.signal_nodes(signal.SIGINT, *cluster.servers)
    wait_for_exits(cluster, *cluster.servers)
    cluster.start_nodes(*cluster.managers, *cluster.servers)
    assert increment_rows(cluster) == {2}


def test_stop_does_not_save_to_the_directory_of_another_server(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3)
    increment_rows(cluster)
    first, second = list_directories(cluster)[:2]
    cluster.signal_nodes(signal.SIGINT, cluster.servers[1])
    wait_for_exits(cluster, cluster.servers[1])
    moved = first.rename(first.with_suffix(".moved"))
    second.rename(first)
    contents = {path: path.read_bytes() for path in first.iterdir()}
    stop_servers(cluster)
    assert {path: path.read_bytes() for path in first.iterdir()} == contents
    assert len(list(moved.glob("*.stopped"))) == 1


def test_saved_model_is_used_once_its_files_are_readable_again(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    cluster.start(ranges=3)
    increment_rows(cluster)
    stop_servers(cluster)
    paths = [path for directory in list_directories(cluster) for path in directory.glob("*.snapshot")]
    for path in paths:
        shutil.move(path, tmp_path / path.name)
        path.symlink_to(path.name)  # Opening it fails with ELOOP.
    cluster.start_nodes(*cluster.servers)
    wait_until(lambda: any("symbolic links; retrying" in cluster.read_log(name) for name in cluster.servers))
    time.sleep(5)
    assert not any(range_status["lost"] for range_status in cluster.get_status()["ranges"])
    for path in paths:
        (tmp_path / path.name).replace(path)
    assert increment_rows(cluster) == {2}
