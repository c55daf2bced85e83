"""Fills every documented table of one cluster to its maximum, beside 1,000 running sites.

The cluster must keep saving stops and renewing leases, be backed up, restart, and refill a voter with an empty disk.
TABLES names some of the tables of tables.py, separated by commas. CONTROL=1 fills none. A run takes about 15 minutes.
"""

import collections
import http.client
import json
import os
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import API_PORTS, Cluster, start_cluster
from tables import RUNNING_SITE_COUNT, TABLES, Request, list_site_paths
from verdict import SetupError, WrongResultError, run_case, wait_until

# A stop's answer waits up to 2 s for its sites. Sites fall back after 20 s.
MAX_STOP_S, MAX_RESTART_S, MAX_REFILL_S = 4, 20, 180
FILL_TIMEOUT_S = int(os.environ.get("FILL_TIMEOUT_S", "300"))
NODE_IDS = (1, 2, 3)


class Client:
    """Keeps one connection for each thread."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.local, self.node_id = cluster, threading.local(), 1

    def send_request(self, request: Request) -> tuple[int, Any, float]:
        """Returns the status, which is 0 without an answer, the body and the duration in seconds."""
        method, path, body = request
        start, port = time.monotonic(), API_PORTS[self.node_id - 1]
        try:
            if getattr(self.local, "port", None) != port:
                self.local.port, self.local.connection = port, http.client.HTTPSConnection(
                    self.cluster.host, port, context=self.cluster.tls_context, timeout=20)
            headers = {"Authorization": f"Bearer {self.cluster.operator_token}"}
            self.local.connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = self.local.connection.getresponse()
            return response.status, json.loads(response.read()), time.monotonic() - start
        except (OSError, http.client.HTTPException, ValueError) as error:
            self.local.port = None
            return 0, repr(error), time.monotonic() - start

    def select_leader(self) -> None:
        status, body, _ = self.send_request(("GET", "/v1/cluster", None))
        self.node_id = body.get("leader_id") or self.node_id if status == 200 else self.node_id


class Monitor:
    """Stops and resumes one site every second, and reads the number of live leases."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.client = cluster, Client(cluster)
        self.stop_times: list[float] = []
        self.leased_counts: list[int] = []
        self.failures: list[str] = []
        self.is_running = True
        self.thread = threading.Thread(target=self.run_probes, daemon=True)
        self.thread.start()

    def run_probes(self) -> None:
        while self.is_running:
            self.client.select_leader()
            status, body, duration_s = self.client.send_request(create_stop())
            self.stop_times.append(duration_s if status == 200 else float("inf"))
            if status == 200:
                self.client.send_request(("DELETE", f"/v1/stops/{body['stop_id']}", None))
            else:
                print(f"  stop: status {status}: {body}")
            status, body, _ = self.client.send_request(("GET", "/v1/fleet", None))
            if status == 200:
                self.leased_counts.append(body["leased_count"])
            time.sleep(1)

    def check_period(self, name: str) -> None:
        """Judges the probes since the previous call."""
        slowest_s, leased_count = max(self.stop_times, default=float("inf")), min(self.leased_counts, default=0)
        self.stop_times, self.leased_counts = [], []
        sizes = [get_peak_megabytes(self.cluster, node_id) for node_id in NODE_IDS]
        print(f"  {name}: slowest stop {slowest_s:.2f} s, at least {leased_count} leases, peak MB {sizes}")
        if slowest_s > MAX_STOP_S or leased_count < RUNNING_SITE_COUNT:
            self.failures.append(f"{name}: a stop took {slowest_s:.1f} s, and {leased_count} sites had a lease")


def create_stop() -> Request:
    return "POST", "/v1/stops", {"reason": "probe", "scope": f"site:site-{RUNNING_SITE_COUNT - 1}"}


def get_peak_megabytes(cluster: Cluster, node_id: int) -> int:
    status = Path(f"/proc/{cluster.processes[f'node-{node_id}'].pid}/status").read_text()
    return sum(int(size) for size in re.findall(r"VmHWM:\s+(\d+)", status)) // 1024


def fill_table(cluster: Cluster, name: str) -> list[str]:
    """Returns the failures."""
    (list_requests, thread_count), client, start = TABLES[name], Client(cluster), time.monotonic()
    client.select_leader()

    def send_request(request: Request) -> tuple[int, Any, float]:
        if time.monotonic() - start > FILL_TIMEOUT_S:
            return -1, f"not sent within {FILL_TIMEOUT_S} s", 0
        status, body, duration_s = client.send_request(request)
        if status == 503 and body["code"] == "overloaded":  # The audit log paces large changes.
            return send_request(request)
        return status, None if status == 200 else body, duration_s

    with ThreadPoolExecutor(thread_count) as pool:
        responses = list(pool.map(send_request, list_requests(time.time())))
    counts = dict(collections.Counter(status for status, _, _ in responses))
    slowest_s = max(duration_s for _, _, duration_s in responses)
    print(f"{name}: statuses {counts} in {time.monotonic() - start:.0f} s, slowest {slowest_s:.1f} s")
    failures = [f"{name}: {str(body)[:200]}" for status, body, _ in responses if status != 200][:1]
    return failures


def time_restart(cluster: Cluster) -> float:
    for node_id in NODE_IDS:
        cluster.kill_process(f"node-{node_id}")
    for node_id in NODE_IDS:
        cluster.start_node(node_id)
    client, start = Client(cluster), time.monotonic()
    wait_until(lambda: client.send_request(create_stop())[0] == 200, 300, "a stop is saved after the restart")
    return time.monotonic() - start


def time_refill(cluster: Cluster) -> float:
    client = Client(cluster)
    client.select_leader()
    node_id = client.node_id % len(NODE_IDS) + 1
    cluster.kill_process(f"node-{node_id}")
    shutil.rmtree(cluster.directory / f"cluster/node-{node_id}/data")
    cluster.start_node(node_id)
    client.node_id, start = node_id, time.monotonic()

    def is_ready() -> bool:
        try:
            return cluster.send_request("GET", "/readyz", node_id=node_id)[0] == 200
        except OSError:
            return False

    wait_until(is_ready, 2 * MAX_REFILL_S, "the empty voter is ready")
    return time.monotonic() - start


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites(list_site_paths())
        cluster.start_sites([f"site-{index}" for index in range(RUNNING_SITE_COUNT)])
        if cluster.send_request("PATCH", "/v1/settings", {"commitment_wh": 50_000_000})[0] != 200:
            raise SetupError("the commitment was not saved")
        monitor = Monitor(cluster)
        failures = monitor.failures
        for name in [] if is_control else os.environ.get("TABLES", ",".join(TABLES)).split(","):
            failures += fill_table(cluster, name)
            time.sleep(3)
            monitor.check_period(name)
        time.sleep(45)
        monitor.check_period("full tables")
        if cluster.run_command("cluster", "backup", "backup.tar").exit_code != 0:
            failures.append("the backup failed")
        time.sleep(3)
        monitor.check_period("backup")
        refill_s = time_refill(cluster)
        time.sleep(3)
        monitor.check_period(f"empty voter, ready after {refill_s:.0f} s")
        monitor.is_running = False
        monitor.thread.join()
        restart_s = time_restart(cluster)
        print(f"restart: a stop is saved after {restart_s:.1f} s")
        if restart_s > MAX_RESTART_S or refill_s > MAX_REFILL_S:
            failures.append(f"the restart took {restart_s:.0f} s, and the refill {refill_s:.0f} s")
        if failures:
            raise WrongResultError("\n".join(failures))
        return "the full cluster stops, renews, is backed up, refills a voter and restarts"


run_case(check_case)
