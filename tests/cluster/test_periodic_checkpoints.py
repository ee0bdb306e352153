"""The managers neither skip a periodic checkpoint nor remove the latest one."""

import base64
import http.client
import http.server
import json
import re
import shutil
import subprocess
import threading

from harness import wait_until
from test_external_etcd import ExternalEtcd


class ReplyDroppingProxy(http.server.BaseHTTPRequestHandler):
    """Forwards requests to etcd, and drops the reply to the first write that names a periodic checkpoint."""

    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        connection = http.client.HTTPConnection("etcd", 2379)
        connection.request(self.command, self.path, body)
        response = connection.getresponse()
        reply = response.read()
        connection.close()
        for operation in json.loads(body or "{}").get("success", []):
            value = base64.b64decode(operation.get("request_put", {}).get("value", ""))
            if not self.server.dropped_name and (name := re.search(rb"auto-[0-9T.]+Z", value)):
                self.server.dropped_name = name[0].decode()
                self.close_connection = True
                return
        self.send_response(response.status)
        self.send_header("Content-Length", len(reply))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_POST = forward_request  # noqa: N815

    def log_message(self, *arguments):
        pass


def set_checkpoint_keys(cluster, **keys):
    for name in cluster.node_commands:
        path = cluster.hosts[name].directory / "cluster.toml"
        lines = [line for line in path.read_text().splitlines() if line.split(" ")[0] not in keys]
        path.write_text("\n".join([*(f"{key} = {json.dumps(value)}" for key, value in keys.items()), *lines]))


def test_manager_takes_a_checkpoint_whose_start_etcd_did_not_confirm(namespace_cluster):
    cluster = namespace_cluster
    ExternalEtcd(cluster)
    with http.server.ThreadingHTTPServer(("", 2379), ReplyDroppingProxy) as proxy:
        proxy.dropped_name = None
        threading.Thread(target=proxy.serve_forever).start()
        try:
            cluster.configure_nodes("--etcd", "http://client:2379")
            set_checkpoint_keys(cluster, checkpoint_interval_s=1)
            cluster.start_nodes("manager-0", *cluster.servers)
            first_name = wait_until(lambda: re.search("checkpoint .*(auto-[0-9T.]+Z)", cluster.read_log("manager-0")))
            assert first_name[1] == proxy.dropped_name
        finally:
            cluster.stop()
            proxy.shutdown()


def test_failed_checkpoint_keeps_a_restored_one_that_had_expired(namespace_cluster, start_process, tmp_path):
    cluster = namespace_cluster
    volume = tmp_path / "volume"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", volume], check=True)
    cluster.configure_nodes(ranges=3)
    set_checkpoint_keys(cluster, checkpoint_interval_s=1, checkpoint_storage="shared", checkpoint_directory=str(volume))
    # The hosts have mount namespaces of their own, which were created after the mount.
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    cluster.run_command("checkpoint", "--output", tmp_path / "backup")
    expired = wait_until(lambda: list(volume.glob("*/manifest.chainps")))[0].parent
    wait_until(lambda: not expired.exists())
    cluster.kill_nodes(*cluster.servers)
    shutil.copytree(tmp_path / "backup", expired)
    subprocess.run(["dd", "if=/dev/zero", f"of={volume}/filler", "bs=4k"], capture_output=True)

    restore = start_process("chainps", "restore", expired, "--cluster", cluster.source_file)
    wait_until(lambda: "Start the servers" in restore.log_file.read_text())
    cluster.start_nodes(*cluster.servers)

    def count_failures():
        return sum(len(re.findall("cannot save checkpoint .*space", cluster.read_log(n))) for n in cluster.managers)

    wait_until(count_failures, lambda count: count >= 3)
    assert (expired / "manifest.chainps").exists()
    assert restore.wait() == 0
