"""Checkpoints, exports and imports in an object store."""

import collections
import json
import shutil
import ssl
import subprocess
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import get_error, run_chainps, wait_until
from object_store import ACCESS_KEY, BUCKET_URL, SECRET_KEY, FaultProxy, format_error
from test_deployment import Deployment
from test_safe_drain import list_checkpoints

import chainps

# With two ranges, the file of each has three parts.
LARGE_IDS = np.arange(24_000)
LARGE_VALUES = np.random.default_rng(0).random((len(LARGE_IDS), 256), np.float32)


def fill_large_table(cluster):
    with chainps.connect(cluster.file) as client:
        client.create_table("large", 256, chainps.SGD(1)).assign(LARGE_IDS, LARGE_VALUES)


def check_large_table(cluster):
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("large").pull(LARGE_IDS) == LARGE_VALUES).all()


def classify_request(request):
    query = urllib.parse.parse_qs(urllib.parse.urlsplit(request.path).query, keep_blank_values=True)
    if request.command == "POST":
        return "start" if "uploads" in query else "complete"
    if request.command == "PUT":
        return "part" if "partNumber" in query else "manifest" if "manifest" in request.path else "put"
    return "list" if query else request.command.lower()


def try_pin_last_increment(cluster):
    """Returns its location, or None if there is none or it has just expired."""
    for entry in reversed(list_checkpoints(cluster)):
        if entry["parent"]:
            command = ["chainps", "checkpoints", "pin", entry["location"], "--cluster", cluster.file]
            return entry["location"] if subprocess.run(command).returncode == 0 else None
    return None


def test_training_resumes_from_the_bucket_after_every_disk_is_deleted(
    object_store, tmp_path, start_process, reserve_ports
):
    options = ["--checkpoint-dir", f"{BUCKET_URL}/run/", "--checkpoint-interval", 1, "--checkpoint-increments", 2]
    cluster = Deployment(tmp_path / "first", start_process, reserve_ports)
    cluster.start_nodes(*options)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        first_steps = list(steps)
        first = wait_until(lambda: list_checkpoints(cluster))[0]["location"].removeprefix(f"{BUCKET_URL}/")
        wait_until(object_store.list_keys, lambda keys: not any(key.startswith(first) for key in keys))
        parent = wait_until(lambda: try_pin_last_increment(cluster))
        cluster.run_command("checkpoint", "--output", f"{BUCKET_URL}/last", "--parent", parent)
    cluster.kill_servers()
    cluster.kill_managers(0, 1, 2)
    shutil.rmtree(tmp_path / "first")

    cluster = Deployment(tmp_path / "second", start_process, reserve_ports)
    cluster.start_nodes(*options)
    run_chainps("restore", f"{BUCKET_URL}/last", "--cluster", cluster.source_file)
    restored_steps = check_counts(cluster)
    assert (restored_steps >= first_steps).all()
    with run_workers(cluster) as steps:
        wait_until(lambda: (steps > restored_steps).all())
    assert (check_counts(cluster) > restored_steps).all()


def test_checkpoint_export_and_import_survive_faults_of_the_store(fault_proxy, cluster):
    def lose_response(request):
        request.forward_request()
        raise ConnectionResetError

    def damage_body(request):
        request.body = request.body[:-1] + bytes([request.body[-1] ^ 1])

    def throttle(request):
        return 503, {}, format_error("SlowDown")

    faults = {
        "list": [throttle, lose_response],
        "start": [throttle],
        "part": [throttle, damage_body, lose_response, lambda request: (500, {}, b"")],
        "complete": [lambda request: (200, {}, b" \n" + format_error("InternalError")), lose_response],
        "manifest": [lambda request: (409, {}, format_error("ConditionalRequestConflict")), lose_response],
        "get": [throttle, lose_response],
    }
    lock = threading.Lock()

    def inject_fault(request):
        with lock:
            remaining = faults.get(classify_request(request))
            fault = remaining.pop(0) if remaining else None
        return fault and fault(request)

    fault_proxy.intercept = inject_fault
    location = f"{BUCKET_URL}/a b+é%2F&?/saved"
    cluster.start(ranges=2)
    fill_large_table(cluster)
    cluster.run_command("checkpoint", "--output", location)
    assert "already contains" in get_error("checkpoint", "--output", location, "--cluster", cluster.file)
    assert [entry["files"] for entry in list_checkpoints(cluster)] == ["present"]
    assert not any(faults.values()), faults
    run_chainps("export", location, "--output", f"{BUCKET_URL}/exported")
    for snapshot in (chainps.open_checkpoint(location), chainps.open_export(f"{BUCKET_URL}/exported")):
        assert (snapshot.get_table("large").pull(LARGE_IDS) == LARGE_VALUES).all()
    with chainps.connect(cluster.file) as client:
        client.drop_table("large")
    cluster.run_command("import", f"{BUCKET_URL}/exported")
    check_large_table(cluster)
    cluster.stop("--discard")
    cluster.start("--restore", location, ranges=3)
    check_large_table(cluster)


@pytest.mark.parametrize("request_kind", ["part", "complete", "manifest"])
def test_no_checkpoint_is_saved_if_the_store_is_killed(fault_proxy, object_store, cluster, monkeypatch, request_kind):
    def kill_store(request):
        if classify_request(request) == request_kind:
            object_store.kill()

    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "3")
    cluster.start(ranges=2)
    fill_large_table(cluster)
    fault_proxy.intercept = kill_store
    location = f"{BUCKET_URL}/saved"
    assert f" {location}" in get_error("checkpoint", "--output", location, "--cluster", cluster.file)
    assert list_checkpoints(cluster) == []
    assert "saved/manifest.chainps" not in object_store.list_keys()
    check_large_table(cluster)


def test_a_stalled_upload_delays_no_push_and_survives_the_crash_of_its_server(fault_proxy, object_store, cluster):
    stalled_paths, is_released = [], threading.Event()

    def stall_parts(request):
        if classify_request(request) in ("part", "put"):  # The file of a range that has split may have one part.
            stalled_paths.append(request.path)
            is_released.wait()

    cluster.start(servers=4, ranges=2)
    fill_large_table(cluster)
    fault_proxy.intercept = stall_parts
    with run_workers(cluster) as steps, ThreadPoolExecutor() as executor:
        try:
            wait_for_steps(steps)
            saving = executor.submit(cluster.run_command, "checkpoint", "--output", f"{BUCKET_URL}/saved")
            path = wait_until(lambda: stalled_paths)[0]
            wait_for_steps(steps)
            assert not saving.done()
            writer_id = int(path.split(".chainps")[0].rsplit("-", 1)[1], 16)
            (writer,) = (server for server in cluster.get_status()["servers"] if int(server["id"], 16) == writer_id)
            cluster.control_nodes("kill", writer["name"])
        finally:
            is_released.set()
        saving.result()
    cluster.run_command("restore", f"{BUCKET_URL}/saved")
    check_large_table(cluster)
    check_counts(cluster)


def test_a_failed_checkpoint_aborts_its_uploads(fault_proxy, object_store, cluster):
    def refuse_last_parts(request):
        return (403, {}, format_error("AccessDenied")) if "partNumber=3" in request.path else None

    cluster.start(ranges=2)
    fill_large_table(cluster)
    fault_proxy.intercept = refuse_last_parts
    assert "AccessDenied" in get_error("checkpoint", "--output", f"{BUCKET_URL}/saved", "--cluster", cluster.file)
    wait_until(lambda: (object_store.count_unfinished_uploads(), object_store.list_keys()) == (0, []))


def test_an_undeletable_checkpoint_stops_neither_checkpoints_nor_retention(
    fault_proxy, object_store, tmp_path, start_process, reserve_ports
):
    def protect_first_manifest(request):
        path = urllib.parse.urlsplit(request.path).path
        if classify_request(request) == "manifest":
            manifest_keys.setdefault(path.removeprefix("/bucket/"))
        is_protected = request.command == "DELETE" and path.removeprefix("/bucket/") in list(manifest_keys)[:1]
        return (403, {}, format_error("AccessDenied")) if is_protected else None

    manifest_keys = {}  # In the order of their checkpoints.
    fault_proxy.intercept = protect_first_manifest
    cluster = Deployment(tmp_path / "cluster", start_process, reserve_ports)
    cluster.start_nodes("--checkpoint-dir", f"{BUCKET_URL}/run", "--checkpoint-interval", 1)
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 1)
    first_key, second_key = wait_until(lambda: list(manifest_keys), lambda keys: len(keys) >= 4)[:2]
    assert first_key in wait_until(object_store.list_keys, lambda keys: second_key not in keys)
    fault_proxy.intercept = lambda request: None
    wait_until(object_store.list_keys, lambda keys: first_key not in keys)


def read_missing_checkpoint(tmp_path):
    return get_error("export", f"{BUCKET_URL}/missing", "--output", tmp_path / "exported")


def is_authenticated(tmp_path):
    """The store names a missing key only after it has verified the signature."""
    error = read_missing_checkpoint(tmp_path)
    assert SECRET_KEY not in error
    return "NoSuchKey" in error


def test_credentials_come_from_each_source_in_order(fault_proxy, tmp_path, monkeypatch):
    def answer_as_sts(request):
        if request.path != "/":
            return None
        forms.append(dict(urllib.parse.parse_qsl(request.body.decode())))
        keys = f"<AccessKeyId>{ACCESS_KEY}</AccessKeyId><SecretAccessKey>{SECRET_KEY}</SecretAccessKey>"
        result = f"<Credentials>{keys}<Expiration>2100-01-01T00:00:00.123Z</Expiration></Credentials>"
        name = "AssumeRoleWithWebIdentity"
        return 200, {}, f"<{name}Response><{name}Result>{result}</{name}Result></{name}Response>".encode()

    forms = []
    fault_proxy.intercept = answer_as_sts
    assert is_authenticated(tmp_path)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "SignatureDoesNotMatch" in read_missing_checkpoint(tmp_path)
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    assert "no AWS credentials" in read_missing_checkpoint(tmp_path)

    config, credentials, keys = tmp_path / "config", tmp_path / "credentials", tmp_path / "the keys.json"
    monkeypatch.setenv("AWS_CONFIG_FILE", str(config))
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(credentials))
    monkeypatch.setenv("AWS_PROFILE", "training")
    assert 'AWS_PROFILE is "training"' in read_missing_checkpoint(tmp_path)
    config.write_text(f'[profile training]\ncredential_process = cat "{keys}"\n')
    assert "credential_process" in read_missing_checkpoint(tmp_path)
    keys.write_text(json.dumps({"Version": 1, "AccessKeyId": ACCESS_KEY, "SecretAccessKey": SECRET_KEY}))
    assert is_authenticated(tmp_path)
    credentials.write_text(f"[training]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = wrong\n")
    assert not is_authenticated(tmp_path)

    (tmp_path / "token").write_text("a+token\n")
    monkeypatch.setenv("AWS_WEB_IDENTITY_TOKEN_FILE", str(tmp_path / "token"))
    monkeypatch.setenv("AWS_ROLE_ARN", "arn:aws:iam::1:role/trainer")
    assert is_authenticated(tmp_path)
    assert [(form["WebIdentityToken"], form["RoleArn"]) for form in forms] == [
        ("a+token", "arn:aws:iam::1:role/trainer")
    ]


def test_expired_credentials_are_renewed_and_the_region_of_the_bucket_is_followed(fault_proxy, tmp_path, monkeypatch):
    keys = {"Version": 1, "AccessKeyId": ACCESS_KEY, "SecretAccessKey": SECRET_KEY}
    (tmp_path / "keys").write_text(json.dumps(keys | {"SessionToken": "expired"}))
    (tmp_path / "config").write_text(f"[default]\nregion = eu-west-1\ncredential_process = cat '{tmp_path}/keys'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    refusals = collections.Counter()

    def refuse_request(request):
        if request.headers["x-amz-security-token"] == "expired":
            refusals["token"] += 1
            (tmp_path / "keys").write_text(json.dumps(keys))
            return 400, {}, format_error("ExpiredToken")
        if "/eu-west-1/s3/" in request.headers["authorization"]:
            refusals["region"] += 1
            return 301, {"x-amz-bucket-region": "us-east-1"}, format_error("PermanentRedirect")
        return None

    fault_proxy.intercept = refuse_request
    assert is_authenticated(tmp_path)
    assert refusals == {"token": 1, "region": 1}


def test_https_needs_a_trusted_certificate_for_the_name(object_store, tmp_path, monkeypatch):
    certificate, key = tmp_path / "store.crt", tmp_path / "store.key"
    options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=store"
    options += " -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(["openssl", *options.split(), "-out", certificate, "-keyout", key], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    proxy = FaultProxy(object_store)
    proxy.socket = context.wrap_socket(proxy.socket, server_side=True)
    with proxy.serve_in_background():
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://127.0.0.1:{proxy.server_port}")
        assert "is not trusted" in read_missing_checkpoint(tmp_path)
        monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
        assert is_authenticated(tmp_path)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://localhost:{proxy.server_port}")
        assert "is not trusted" in read_missing_checkpoint(tmp_path)


def test_server_refuses_a_bucket_that_does_not_exist(object_store, tmp_path):
    options = ["--managers", "127.0.0.1:1", "--servers", 3, "--checkpoint-dir", "s3://missing/run"]
    run_chainps("init", "--output", tmp_path, *options)
    error = get_error("server", "--cluster", tmp_path / "cluster.toml", "--listen", "127.0.0.1:0")
    assert "checkpoint_directory" in error and "NoSuchBucket" in error
