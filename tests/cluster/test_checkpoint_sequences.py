"""After a random sequence of operations, every present or pinned checkpoint restores to exactly its values."""

import random
import shutil
import subprocess

import numpy as np
import pytest
from harness import list_servers, wait_until
from object_store import BUCKET_URL
from test_checkpoint_retention import pin_next_checkpoint, wait_for_periodic_checkpoints
from test_command_outcomes import OWN_DISK
from test_deployment import Deployment
from test_safe_drain import list_checkpoints

import chainps

IDS = np.arange(500)


class CheckpointSequence(Deployment):
    """Each push adds 1 to some rows, and its step is never used again. A step thus identifies all values."""

    def start_sequence(self, storage, seed):
        self.random = random.Random(seed)
        self.is_shared = storage != "local"
        self.root = {"local": OWN_DISK, "shared": self.directory, "s3": BUCKET_URL}[storage]
        self.values_by_step = {0: np.zeros(len(IDS))}
        self.step = 0
        self.steps_by_location = {}  # Of the checkpoints that must stay.
        self.pinned_locations = []
        self.name_count = 0
        options = ["--checkpoint-dir", f"{self.root}/periodic", "--checkpoint-interval", 1]
        self.start_nodes(*options, *["--checkpoint-storage", "shared", "--checkpoint-increments", 2] * self.is_shared)
        self.file = self.source_file
        self.push_rows()

    def make_name(self):
        self.name_count += 1
        return f"name-{self.name_count}"

    def push_rows(self):
        ids = np.array(self.random.sample(range(len(IDS)), 50))
        values = self.values_by_step[self.step].copy()
        values[ids] += 1
        self.step = len(self.values_by_step)
        self.values_by_step[self.step] = values
        with chainps.connect(self.file, "trainer") as client:
            table = client.create_table("rows", 1, chainps.SGD(1))
            client.push({table: (ids, -np.ones((len(ids), 1), np.float32))}, step=self.step)

    def read_step(self):
        """Checks that the rows are those of the step."""
        with chainps.connect(self.file, "trainer") as client:
            assert (client.get_table("rows").pull(IDS)[:, 0] == self.values_by_step[client.last_step]).all()
            return client.last_step

    def choose_location(self):
        return self.random.choice(sorted(self.steps_by_location))

    def save_checkpoint(self, *options):
        self.run_command("checkpoint", "--output", location := f"{self.root}/{self.make_name()}", *options)
        self.steps_by_location[location] = self.step

    def save_increment(self):
        listed = [entry["location"] for entry in list_checkpoints(self) if entry["location"] in self.steps_by_location]
        self.save_checkpoint(*["--parent", self.random.choice(listed)] * self.is_shared)

    def pin_checkpoint(self):
        location = pin_next_checkpoint(self, is_increment=self.is_shared and self.random.random() < 0.7)
        self.steps_by_location[location] = self.step
        self.pinned_locations.append(location)

    def unpin_checkpoint(self):
        if self.pinned_locations:
            self.run_command("checkpoints", "unpin", location := self.pinned_locations.pop(0))
            del self.steps_by_location[location]

    def gather_checkpoint(self):
        source, copy = self.choose_location(), str(self.directory / self.make_name())
        self.run_command("gather", source, "--output", copy)
        self.steps_by_location[copy] = self.steps_by_location[source]

    def restore_checkpoint(self, location=None):
        location = location or self.choose_location()
        self.run_command("rollback", "--to", location)
        self.step = self.read_step()
        assert self.step == self.steps_by_location.get(location, self.step), location

    def wait_until_settled(self):
        def is_settled(status):
            return status["healthy"] and status["settled"] and len(list_servers(status, "serving")) == len(self.servers)

        return self.wait_for_status(is_settled)

    def replace_server(self, is_drained=False):
        status = self.wait_until_settled()
        process = self.servers.pop(self.random.randrange(len(self.servers)))
        if is_drained:
            self.run_command("drain", next(item["name"] for item in status["servers"] if item["pid"] == process.pid))
        process.kill()
        process.wait()
        (directory := self.directory / self.make_name()).mkdir()
        command = ["chainps", "server", "--cluster", self.file, "--advertise", f"localhost:{self.reserve_ports(1)}"]
        self.servers.append(self.start_process(*command, "--data-dir", directory / "data", cwd=directory))
        self.wait_for_status(
            lambda status: all(s["pid"] != process.pid or s["state"] != "serving" for s in status["servers"])
        )
        self.wait_until_settled()

    def drain_server(self):
        self.replace_server(is_drained=True)

    def restart_managers(self, edit_directory):
        self.kill_managers(0, 1, 2)
        for index in range(3):
            edit_directory(self.directory / f"manager-{index}")
            self.start_manager(index)
        self.wait_for_status(lambda status: status["healthy"] and not status["etcd_error"])

    def undo_pin_in_etcd(self):
        def copy_directory(source, target):
            subprocess.run(["cp", "-a", source, target], check=True)

        def restore_image(directory):
            shutil.rmtree(directory / "etcd")
            (directory / "image").rename(directory / "etcd")

        self.wait_until_settled()
        location = pin_next_checkpoint(self)
        self.save_checkpoint(*["--parent", location] * self.is_shared)
        self.run_command("checkpoints", "unpin", location)
        self.restart_managers(lambda directory: copy_directory(directory / "etcd", directory / "image"))
        command = ["chainps", "checkpoints", "pin", location, "--cluster", self.file]
        if subprocess.run(command).returncode == 0:  # On local storage, no increment has kept it until now.
            self.steps_by_location[location] = self.step
        self.restart_managers(restore_image)

    def stop_periodic_checkpoints(self):
        def clear_interval(directory):
            path = directory / "cluster.toml"
            path.write_text(path.read_text().replace("checkpoint_interval_s = 1", "checkpoint_interval_s = 0"))

        self.restart_managers(clear_interval)


OPERATIONS = [
    CheckpointSequence.save_checkpoint,
    CheckpointSequence.save_increment,
    CheckpointSequence.pin_checkpoint,
    CheckpointSequence.pin_checkpoint,
    CheckpointSequence.unpin_checkpoint,
    CheckpointSequence.gather_checkpoint,
    CheckpointSequence.restore_checkpoint,
    CheckpointSequence.replace_server,
    CheckpointSequence.drain_server,
    CheckpointSequence.undo_pin_in_etcd,
]


@pytest.mark.large
@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("storage", ["local", "shared", "s3"])
def test_checkpoints_restore_exactly(object_store, tmp_path, start_process, reserve_ports, storage, seed):
    cluster = CheckpointSequence(tmp_path, start_process, reserve_ports)
    cluster.start_sequence(storage, f"{storage}-{seed}")
    wait_for_periodic_checkpoints(cluster, 3)  # The earlier ones lack the table.
    cluster.save_checkpoint()
    for operation in cluster.random.sample(OPERATIONS * 2, 14):
        print(operation.__name__)
        cluster.push_rows()
        operation(cluster)
        assert cluster.read_step() == cluster.step
    wait_for_periodic_checkpoints(cluster, 4)
    cluster.stop_periodic_checkpoints()
    present = {
        entry["location"] for entry in wait_until(lambda: list_checkpoints(cluster)) if entry["files"] == "present"
    }
    for location in sorted(present | set(cluster.steps_by_location)):
        cluster.restore_checkpoint(location)
