"""Object stores that answer in unusual or wrong ways."""

import collections
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import get_error, run_chainps, wait_until
from object_store import BUCKET_URL, format_error
from test_checkpoint_retention import IDS, assign_value, read_values, start_one_server
from test_object_storage import check_large_table, classify_request, fill_large_table
from test_safe_drain import list_checkpoints

import chainps

LOCATION = f"{BUCKET_URL}/saved"


def test_deeply_nested_error_page_only_fails_the_checkpoint(fault_proxy, cluster):
    start_one_server(cluster)
    assign_value(cluster, 3)
    fault_proxy.intercept = lambda request: (403, {}, b"<html>" + b"<p>" * 100_000)
    assert "HTTP 403" in get_error("checkpoint", "--output", LOCATION, "--cluster", cluster.file)
    assert read_values(cluster) == {3}


@pytest.mark.parametrize("status", [200, 503])
def test_refused_write_is_repeated_also_after_interim_responses(fault_proxy, cluster, status):
    refused_paths = set()

    def refuse_first_write(request):
        request.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        if request.command != "PUT" or request.path in refused_paths:
            return None
        refused_paths.add(request.path)
        return status, {}, format_error("SlowDown")

    start_one_server(cluster)
    assign_value(cluster, 3)
    fault_proxy.intercept = refuse_first_write
    cluster.run_command("checkpoint", "--output", LOCATION)
    assert (chainps.open_checkpoint(LOCATION).get_table("rows").pull(IDS) == 3).all()


def test_checkpoint_without_an_object_gets_no_manifest(fault_proxy, object_store, cluster):
    start_one_server(cluster)
    assign_value(cluster, 3)
    fault_proxy.intercept = lambda request: (200, {}, b"") if classify_request(request) == "put" else None
    assert "does not see the object" in get_error("checkpoint", "--output", LOCATION, "--cluster", cluster.file)
    assert list_checkpoints(cluster) == [] and object_store.list_keys() == []


def test_all_parts_but_the_last_have_one_size(fault_proxy, cluster):
    part_sizes = collections.defaultdict(dict)

    def record_part(request):
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(request.path).query))
        if "partNumber" in query:
            part_sizes[query["uploadId"]][int(query["partNumber"])] = len(request.body)

    start_one_server(cluster)
    fill_large_table(cluster)
    fault_proxy.intercept = record_part
    cluster.run_command("checkpoint", "--output", LOCATION)
    assert {size for sizes in part_sizes.values() for part, size in sizes.items() if part < len(sizes)} == {5 << 20}
    cluster.run_command("restore", LOCATION)
    check_large_table(cluster)


@pytest.mark.large
def test_checkpoint_survives_silently_dropped_connections(fault_proxy, cluster):
    old_connections, is_released = set(), threading.Event()
    cluster.start("--replicas", 1, servers=1, ranges=16)
    assign_value(cluster, 3)
    fault_proxy.intercept = lambda request: old_connections.add(request.client_address) or time.sleep(0.1)
    cluster.run_command("checkpoint", "--output", f"{BUCKET_URL}/first")
    fault_proxy.intercept = lambda request: request.client_address in old_connections and is_released.wait() and None
    try:
        cluster.run_command("checkpoint", "--output", LOCATION)
    finally:
        is_released.set()


@pytest.mark.parametrize("request_kind", ["put", "complete"])
def test_only_one_of_two_exports_to_a_prefix_succeeds(fault_proxy, cluster, tmp_path, request_kind):
    is_held, is_released = threading.Event(), threading.Event()

    def hold_first_write(request):
        if classify_request(request) == request_kind and not is_held.is_set():
            is_held.set()
            is_released.wait()

    start_one_server(cluster)
    if request_kind == "complete":
        fill_large_table(cluster)
    for value in (1, 2):
        assign_value(cluster, value)
        cluster.run_command("checkpoint", "--output", tmp_path / str(value))
    fault_proxy.intercept = hold_first_write
    with ThreadPoolExecutor() as executor:
        try:
            first_error = executor.submit(get_error, "export", tmp_path / "1", "--output", LOCATION)
            wait_until(is_held.is_set)
            run_chainps("export", tmp_path / "2", "--output", LOCATION)
        finally:
            is_released.set()
        assert "already exists" in first_error.result()
    assert (chainps.open_export(LOCATION).get_table("rows").pull(IDS) == 2).all()
