"""A real MinIO on loopback, and a proxy in front of it that injects faults."""

import contextlib
import http.client
import http.server
import os
import subprocess
import threading
from pathlib import Path

from harness import fetch_page, wait_until

ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
BUCKET_URL = "s3://bucket"


class ObjectStore:
    def __init__(self, directory: Path, port: int):
        self.directory = directory
        self.address = f"127.0.0.1:{port}"
        self.process = None
        (directory / "data" / "bucket").mkdir(parents=True)

    def start(self):
        variables = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "GOMAXPROCS": "2",
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
        }
        command = ["minio", "server", "--quiet", "--address", self.address, self.directory / "data"]
        with (self.directory / "minio.log").open("a") as log:
            self.process = subprocess.Popen(command, env=variables, stdout=log, stderr=log)
        wait_until(self.is_ready)

    def is_ready(self):
        assert self.process.poll() is None, (self.directory / "minio.log").read_text()
        with contextlib.suppress(OSError):
            return fetch_page(self.address, "/minio/health/cluster") == ""
        return False

    def kill(self):
        self.process.kill()
        self.process.wait()

    def list_keys(self):
        """Reads the store's disk, so it does not depend on the client under test."""
        bucket = self.directory / "data" / "bucket"
        walk = os.walk(bucket)  # It skips a directory that is removed meanwhile.
        return sorted(str(Path(path).relative_to(bucket)) for path, _, names in walk if "xl.meta" in names)

    def count_unfinished_uploads(self):
        return sum("xl.meta" in names for _, _, names in os.walk(self.directory / "data/.minio.sys/multipart"))


def format_error(code):
    return f"<?xml version='1.0'?><Error><Code>{code}</Code><Message>injected</Message></Error>".encode()


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self):
        """Returns the store's status, headers and body."""
        with contextlib.closing(http.client.HTTPConnection(self.server.store.address)) as connection:
            connection.request(self.command, self.path, self.body, dict(self.headers))
            response = connection.getresponse()
            return response.status, dict(response.getheaders()), response.read()

    def handle_request(self):
        self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        try:
            status, headers, body = self.server.intercept(self) or self.forward_request()
            self.send_response_only(status)
            for name, value in headers.items():
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)
        except (OSError, http.client.HTTPException):
            self.close_connection = True

    do_GET = do_PUT = do_POST = do_DELETE = handle_request  # noqa: N815


class FaultProxy(http.server.ThreadingHTTPServer):
    """`intercept(request)` returns a response, or None to forward the request. An OSError closes the connection."""

    request_queue_size = 128

    def __init__(self, store: ObjectStore):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.store = store
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.intercept = lambda request: None

    def handle_error(self, request, client_address):
        """Killed clients reset their connections."""

    @contextlib.contextmanager
    def serve_in_background(self):
        with self:
            threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()
            try:
                yield self
            finally:
                self.shutdown()
