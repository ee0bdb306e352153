"""A member joins only an etcd cluster that would accept it."""

import contextlib
import json
import shutil
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import read_cluster_file, wait_until
from test_local_model import crash_cluster


@contextlib.contextmanager
def run_mock_member(cluster, get_response):
    """Answers on the client and peer addresses of member 0."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            body = json.dumps(get_response(self.path)).encode()
            self.send_response(200)
            self.send_header("X-Etcd-Cluster-ID", "1")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            self.do_GET()

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.data_directory / "etcd/etcd.crt", cluster.data_directory / "etcd/etcd.key")
    keys = read_cluster_file(cluster.file)
    with contextlib.ExitStack() as stack:
        for address in (keys["etcd_peers"][0], keys["etcd_endpoints"][0].removeprefix("https://")):
            host, port = address.rsplit(":", 1)
            server = stack.enter_context(ThreadingHTTPServer((host, int(port)), Handler))
            server.socket = context.wrap_socket(server.socket, server_side=True)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
        yield


def test_member_joins_only_after_the_cluster_version_is_decided(cluster, start_process):
    cluster.start("--temporary", "--threads", 1, ranges=3)
    crash_cluster(cluster)
    shutil.rmtree(cluster.data_directory / "etcd/etcd-1")
    members = [{"peerURLs": ["https://" + read_cluster_file(cluster.file)["etcd_peers"][0]]}]
    paths = []

    def get_response(path):
        paths.append(path)
        if path == "/version":
            return {"etcdcluster": "not_decided" if paths.count(path) < 3 else "3.4.0"}
        return members if path == "/members" else {"members": members}

    with run_mock_member(cluster, get_response):
        member = start_process("chainps", "etcd", "--cluster", cluster.file, "--index=1")
        wait_until(lambda: "/v3/cluster/member/add" in paths)
        member.kill()
    assert paths[: paths.index("/v3/cluster/member/add")].count("/version") >= 3
