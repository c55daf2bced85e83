"""The operator's procedures on a harness.Cluster whose nodes have a wall-clock offset."""
import glob
import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

from harness import API_PORT, Cluster, Host, compute_battery_energy, format_time, read_clock, wait_until

START = read_clock()


def log(*values: Any) -> None:
    print(f"[{read_clock() - START:6.1f}]", *values, flush=True)


class Operator:
    def __init__(self, create_cluster: Callable[..., Cluster], offset: int = 0, **options: Any) -> None:
        self.cluster = cluster = create_cluster(start=False, **options)
        self.offset, self.skews, self.epoch = offset, {}, 0
        cluster.start_node = self.start_node
        for node in self.nodes:
            self.start_node(node)
        cluster.wait_for_leader()

    @property
    def nodes(self) -> list[int]:
        return self.cluster.voters + self.cluster.gateways

    def get_time(self) -> float:
        return time.time() + self.offset

    def write_offset(self, node: int) -> str:
        with open(path := self.cluster.get_path(f"offset-{node}"), "w") as file:
            file.write(f"{self.offset + self.skews.get(node, 0)}s")
        return path

    def start_node(self, node: int) -> None:
        cluster = self.cluster
        os.makedirs(witness := os.path.join(cluster.witness_directory, str(node)), exist_ok=True)
        cluster.start_process(node, [cluster.get_binary_path(node, "zephra"), "center", "--clock-offset-file", self.write_offset(node),
                                     "--config", cluster.get_path(f"cluster/node-{node}/node.yaml")], {"RUNTIME_DIRECTORY": witness})

    def run(self, *arguments: Any, check: bool = True, quiet: bool = False) -> Any:
        result = self.cluster.run_cli(*arguments, check=check)
        if not quiet:
            log("$ zephra", *arguments, f"=> {result.returncode}\n" + (result.stdout + result.stderr).rstrip())
        return result

    def get_json(self, *arguments: Any) -> Any:
        return json.loads(self.cluster.run_cli(*arguments, "--json").stdout)

    def run_with_directory(self, *arguments: Any, **options: Any) -> Any:
        result = self.run(*arguments, "--cluster", self.cluster.get_path("cluster"), **options)
        self.cluster.tls_context.load_verify_locations(self.cluster.get_path("cluster/ca.pem"))
        return result

    def wait_for_nodes(self, timeout: float = 60) -> None:
        for node in self.nodes:
            wait_until(lambda: self.cluster.send_request(node, "GET", "/readyz", timeout=2)[0] == 200, timeout, f"readiness of node {node}")

    def wait_for_leases(self, count: int | None = None) -> None:
        expected = len(self.cluster.sites) if count is None else count
        wait_until(lambda: min((fleet := self.cluster.get_fleet())["leased_count"], fleet["reachable_count"]) >= expected, 70, f"{expected} leases")

    def restart_host(self, host: Host, signal_number: int = signal.SIGTERM, prepare: Callable[[], Any] = lambda: None) -> None:
        self.cluster.stop_process(host, signal_number)
        prepare()
        (self.start_node if host in self.nodes else self.cluster.start_group)(host)
        self.wait_for_nodes()

    def install_release(self, host: Host, directory: str) -> None:
        self.restart_host(host, prepare=lambda: self.cluster.upgraded_directories.update({host: directory}))

    def get_last_node_id(self) -> int:
        return max(int(path.rsplit("-", 1)[1]) for path in glob.glob(self.cluster.get_path("cluster/node-*")))

    def reload_offsets(self) -> None:
        for node in self.nodes:
            self.write_offset(node)
            if node in self.cluster.processes:
                self.cluster.send_signal(node, signal.SIGHUP)

    def step_clocks(self, seconds: int) -> None:
        self.offset += seconds
        self.reload_offsets()
        wait_until(lambda: self.run("clock", "accept", f"--step={seconds}s", check=False, quiet=True).returncode == 0, 30, "the accepted step", 1)

    def recover(self, command: str, source: str, *options: str, downtime: float = 0) -> Any:
        cluster, old_nodes = self.cluster, self.nodes
        for node in old_nodes:
            if node in cluster.processes:
                cluster.stop_process(node)
        first_id = self.get_last_node_id() + 1
        flags = [f"--{'voter' if node in cluster.voters else 'gateway'}={cluster.addresses[node]}:{API_PORT}" for node in old_nodes]
        result = self.run_with_directory("cluster", command, source, "--trust-site-keys", *flags, *options)
        time.sleep(downtime)
        self.epoch += 1
        cluster.token = re.findall(r"token: (\S+)", open(cluster.get_path("cluster/operator.yaml")).read())[0]
        new_nodes = list(range(first_id, first_id + len(old_nodes)))
        for old_node, node in zip(old_nodes, new_nodes):
            cluster.holders[node], cluster.addresses[node] = cluster.holders[old_node], cluster.addresses[old_node]
            cluster.upgraded_directories[node] = os.path.dirname(cluster.get_binary_path("cli", "zephra"))
            self.start_node(node)
        cluster.voters, cluster.gateways = new_nodes[:len(cluster.voters)], new_nodes[len(cluster.voters):]
        self.wait_for_nodes()
        return result

    def add_node(self, *command: Any, is_gateway: bool = False, address_of: int | None = None) -> int:
        cluster, node = self.cluster, self.get_last_node_id() + 1
        if address_of:
            cluster.holders[node], cluster.addresses[node] = cluster.holders[address_of], cluster.addresses[address_of]
        else:
            cluster.add_host(node)
        self.run_with_directory("cluster", *command, f"--{'gateway' if is_gateway else 'voter'}={cluster.addresses[node]}:{API_PORT}")
        cluster.upgraded_directories[node] = os.path.dirname(cluster.get_binary_path("cli", "zephra"))
        self.start_node(node)
        (cluster.gateways if is_gateway else cluster.voters).append(node)
        return node

    def wait_for_membership(self) -> None:
        def is_settled() -> bool:
            text = self.run("cluster", "status", check=False, quiet=True).stdout
            return bool(text) and "joining" not in text and "leaving" not in text
        time.sleep(2)
        wait_until(is_settled, 90, "the end of the membership change", 1)
        self.wait_for_nodes()

    def list_alarms(self) -> dict[str, str]:
        return {alarm["name"]: alarm["message"] for alarm in self.cluster.call_leader("GET", "/v1/alarms")["alarms"]}

    def submit_sale(self, reference: str, region: str, start: float, seconds: int, power_w: int) -> None:
        self.cluster.call_leader("POST", "/v1/schedules", {
            "reference": reference, "region": region, "price_per_mwh": 100,
            "intervals": [{"start": format_time(start), "end": format_time(start + seconds), "power_w": power_w}]})

    def enroll_group(self, group: str) -> None:
        """Enrolls the stopped controllers of group again, and starts them."""
        cluster, token_file = self.cluster, self.cluster.get_path(f"tokens-{time.time()}.txt")
        self.run("sites", "create-tokens", *cluster.groups[group], "--output", token_file, quiet=True)
        subprocess.run([cluster.get_binary_path(group, "zephra-site"), "--config", cluster.get_path(f"{group}/site.json"), "--enroll", token_file], check=True)
        cluster.start_group(group)

    def sleep_until(self, calendar_time: float) -> None:
        time.sleep(max(0, calendar_time - self.get_time()))

    def get_rows(self) -> dict[str, Any]:
        """Returns the settlement rows of the last 24 hours by reference, or else by trade."""
        return {row.get("reference", row["trade"]): row for row in self.cluster.call_leader("GET", "/v1/settlement")["rows"]}

    def get_true_energy(self, site_prefix: str, start: float = 0, end: float | None = None) -> int:
        """start and end are values of read_clock."""
        history = {site: records for site, records in self.cluster.read_site_history().items() if site.startswith(site_prefix)}
        return round(compute_battery_energy(history, start, end or read_clock()))


def format_row(row: Any) -> str:
    return f"{row['metered_wh']} Wh in [{row.get('metered_low_wh')}, {row.get('metered_high_wh')}], {row['status']}, revenue {row['revenue']:.3f}"


def contains_energy(row: Any, energy_wh: float) -> bool:
    return row.get("metered_low_wh", -1e18) - 5 <= energy_wh <= row.get("metered_high_wh", 1e18) + 5


IS_CONTROL = os.environ.get("CONTROL") == "1"
