"""Starts voters, gateways and site processes, each in its own network namespace behind one router namespace."""
import datetime
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

Host = int | str

API_PORT, SITE_PORT, PEER_PORT = 7410, 7411, 7412
# RFC 2544 reserves 198.18.0.0/15 for tests. The addresses exist only in the network namespaces that run_case creates.
NETWORK_PREFIX = "198.18"
ROUTER_ADDRESS = f"{NETWORK_PREFIX}.0.1"


class SetupError(Exception):
    pass


def read_clock() -> Any:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def format_time(unix_seconds: float) -> Any:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(unix_seconds)) + ".%03dZ" % (unix_seconds % 1 * 1000)


def wait_until(condition: Callable[[], Any], timeout: float, description: str | None = None, interval: float = 0.2) -> Any:
    """Returns the first true result of condition. After timeout seconds it raises if description is set."""
    deadline = read_clock() + timeout
    while True:
        result = condition()
        if result:
            return result
        if read_clock() > deadline:
            if description:
                raise SetupError(f"timeout of {timeout} s while waiting for {description}")
            return None
        time.sleep(interval)


def run_case(main: Callable[[Callable[..., "Cluster"]], int]) -> Any:
    """Runs main(cluster_factory) in a new network namespace, and exits with its result, or with 2 on an exception."""
    if not os.environ.get("FAULTLOAD_IN_NAMESPACE"):
        os.environ["FAULTLOAD_IN_NAMESPACE"] = "1"
        flags = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
        if subprocess.run(["unshare", *flags, "true"]).returncode != 0:
            print("setup failed: cannot create a network namespace")
            sys.exit(2)
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    clusters = []

    def create_cluster(**options: Any) -> Any:
        clusters.append(Cluster(os.path.abspath(sys.argv[1])))
        clusters[-1].initialize(**options)
        return clusters[-1]

    try:
        exit_code = main(create_cluster)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    finally:
        for cluster in clusters:
            cluster.close()
    sys.stdout.flush()
    os._exit(exit_code)


class Cluster:
    """Hosts are named by node ID (an int) or by site group (a str)."""

    def __init__(self, binary_directory: str) -> None:
        self.binary_directory = binary_directory
        self.directory = tempfile.mkdtemp(prefix="faultload-")
        self.witness_directory = tempfile.mkdtemp(prefix="faultload-", dir="/dev/shm")
        self.holders, self.processes, self.addresses = {}, {}, {}
        self.sites, self.groups, self.rules = {}, {}, set()
        self.batteries, self.connections = {}, threading.local()
        self.upgraded_directories: dict[Host, str] = {}

    def initialize(self, voter_count: int = 3, gateway_count: int = 0, start: bool = True) -> None:
        self.run_ip("link set lo up", f"addr add {ROUTER_ADDRESS}/32 dev lo")
        with open("/proc/sys/net/ipv4/ip_forward", "w") as file:
            file.write("1")
        self.voters = list(range(1, voter_count + 1))
        self.gateways = list(range(voter_count + 1, voter_count + gateway_count + 1))
        arguments = ["cluster", "init", self.get_path("cluster")]
        for node in self.voters + self.gateways:
            arguments += ["--voter" if node in self.voters else "--gateway", f"{self.add_host(node)}:{API_PORT}"]
        self.run_cli(*arguments)
        self.token = re.search(r"token: (\S+)", open(self.get_path("cluster/operator.yaml")).read()).group(1)
        self.tls_context = ssl.create_default_context(cafile=self.get_path("cluster/ca.pem"))
        if start:
            for node in self.voters + self.gateways:
                self.start_node(node)
            self.wait_for_leader()

    def get_path(self, name: str) -> Any:
        return os.path.join(self.directory, name)

    def get_binary_path(self, host: Host, name: str) -> str:
        return os.path.join(self.upgraded_directories.get(host, self.binary_directory), name)

    def run_ip(self, *commands: str, host: Host | None = None) -> None:
        prefix = self.get_namespace_prefix(host) if host is not None else []
        subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)

    def get_namespace_prefix(self, host: Host) -> Any:
        return ["nsenter", f"--net=/proc/{self.holders[host].pid}/ns/net"]

    def add_host(self, host: Host) -> Any:
        index = len(self.holders) + 1
        address = self.addresses[host] = f"{NETWORK_PREFIX}.{index}.2"
        holder = self.holders[host] = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.run_ip(f"link add name host{index} type veth peer name eth0 netns {holder.pid}",
                    f"addr add {NETWORK_PREFIX}.{index}.1/24 dev host{index}", f"link set host{index} up")
        self.run_ip("link set lo up", f"addr add {address}/24 dev eth0", "link set eth0 up",
                    f"route add default via {NETWORK_PREFIX}.{index}.1", host=host)
        return address

    def cut_links(self, sources: list[Any], destinations: list[Any], is_one_way: bool = False) -> Any:
        """Makes the router discard packets from sources to destinations, and back unless is_one_way."""
        pairs = {(source, destination) for source in sources for destination in destinations if source != destination}
        if not is_one_way:
            pairs |= {(destination, source) for source, destination in pairs}
        pairs -= self.rules
        self.rules |= pairs
        self.change_rules("add", pairs)
        return pairs

    def restore_links(self, pairs: Any = None) -> None:
        pairs = set(self.rules) if pairs is None else pairs & self.rules
        self.rules -= pairs
        self.change_rules("del", pairs)

    def change_rules(self, verb: str, pairs: Any) -> None:
        if pairs:
            self.run_ip(*(f"rule {verb} priority 100 from {self.addresses[source]} to {self.addresses[destination]} "
                          "blackhole" for source, destination in pairs))

    def run_cli(self, *arguments: Any, check: bool = True) -> Any:
        result = subprocess.run([self.get_binary_path("cli", "zephra"), *map(str, arguments)], text=True,
                                capture_output=True,
                                env={**os.environ, "ZEPHRA_PROFILE": self.get_path("cluster/operator.yaml")})
        if check and result.returncode != 0:
            raise SetupError(f"zephra {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def start_process(self, host: Host, command: list[str], environment: dict[str, str]) -> None:
        with open(self.get_path(f"{host}.log"), "ab") as log:
            self.processes[host] = subprocess.Popen(
                self.get_namespace_prefix(host) + command, stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                env={**os.environ, "GOMAXPROCS": "2", **environment})

    def start_node(self, node: int, witness_name: str | None = None) -> None:
        witness_directory = os.path.join(self.witness_directory, witness_name or str(node))
        os.makedirs(witness_directory, exist_ok=True)
        self.start_process(node, [self.get_binary_path(node, "zephra"), "center", "--config",
                                  self.get_path(f"cluster/node-{node}/node.yaml")],
                           {"RUNTIME_DIRECTORY": witness_directory})

    def delete_witness(self, node: int) -> None:
        """Has the effect of a reboot of the node's host."""
        shutil.rmtree(os.path.join(self.witness_directory, str(node)), ignore_errors=True)

    def get_data_directory(self, node: int) -> Any:
        return self.get_path(f"cluster/node-{node}/data")

    def send_signal(self, host: Host, signal_number: int) -> None:
        self.processes[host].send_signal(signal_number)

    def stop_process(self, host: Host, signal_number: int = signal.SIGKILL) -> Any:
        process = self.processes.pop(host)
        process.send_signal(signal_number)
        return process.wait(30)

    def send_request(self, node: int, method: str, path: str, body: Any = None, key: str | None = None, timeout: float = 12, token: str | None = None) -> Any:
        """Returns (HTTP status, decoded body). The status is 0 if no response arrived."""
        pool = self.connections.__dict__.setdefault("pool", {})
        headers = {"Authorization": f"Bearer {token or self.token}", **({"Idempotency-Key": key} if key else {})}
        process = self.processes.get(node)
        owner, connection = pool.pop(node, (None, None))
        if connection is None or owner is not process:
            connection = http.client.HTTPSConnection(self.addresses[node], API_PORT, context=self.tls_context,
                                                     timeout=timeout)
        try:
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, {"code": "no_response", "reason": repr(error), "outcome": "unknown"}
        pool[node] = (process, connection)
        try:
            return response.status, json.loads(data)
        except ValueError:
            return response.status, {"text": data.decode()}

    def find_leader(self) -> Any:
        for node in self.voters:
            if node in self.processes:
                status, body = self.send_request(node, "GET", "/v1/cluster", timeout=1)
                if status == 200 and body["leader_id"] == node and body["caught_up"]:
                    return node

    def wait_for_leader(self, timeout: float = 40) -> Any:
        return wait_until(self.find_leader, timeout, "a leader")

    def call_leader(self, method: str, path: str, body: Any = None) -> Any:
        """Repeats a request under one idempotency key until the status is 200, and returns the body."""
        key = os.urandom(8).hex()
        for _ in range(8):
            status, response = self.send_request(self.wait_for_leader(), method, path, body, key)
            if status == 200:
                return response
            time.sleep(0.5)
        raise SetupError(f"{method} {path}: status {status}, body {response}")

    def add_sites(self, groups: dict[str, Any], capacity_wh: int = 600_000, rated_power_w: int = 250_000, maker_wh: int = 30_000, client_wh: int = 100_000, charge_wh: int = 450_000, clock_errors: Any = None, customize: Any = None) -> None:
        """groups maps a group name to (region, site count). Each group is one process."""
        for group, (region, site_count) in groups.items():
            self.add_host(group)
            self.groups[group] = [f"{group}-{index}" for index in range(site_count)]
            for site in self.groups[group]:
                self.sites[site] = {"id": site, "region": region, "capacity_wh": capacity_wh,
                                    "rated_power_w": rated_power_w, "maker_minimum_wh": maker_wh,
                                    "client_reserve_wh": client_wh}
                self.batteries[site] = {"capacity_wh": capacity_wh, "rated_power_w": rated_power_w,
                                        "initial_charge_wh": charge_wh}
                if customize:
                    customize(self.sites[site], self.batteries[site])
        self.call_leader("POST", "/v1/sites", {"sites": [self.sites[s] for g in groups for s in self.groups[g]]})
        token_file = self.get_path(f"tokens-{len(self.sites)}.txt")
        self.run_cli("sites", "create-tokens", "--new", "--output", token_file)
        tokens = {line.split(":")[0]: line for line in open(token_file)}
        for group in groups:
            directory = self.get_path(group)
            os.makedirs(directory)
            sites = [{"id": site, "certificate_file": f"{site}.pem", "key_file": f"{site}.key",
                      "data_directory": f"data/{site}", **(clock_errors() if clock_errors else {}),
                      "battery": self.batteries[site]} for site in self.groups[group]]
            with open(f"{directory}/site.json", "w") as file:
                json.dump({"version": 1, "nodes": [f"{self.addresses[node]}:{SITE_PORT}" for node in self.voters],
                           "ca_file": "../cluster/ca.pem", "battery_state_file": "batteries.bin",
                           "history_file": "history.jsonl", "sites": sites}, file)
            command = [os.path.join(self.binary_directory, "zephra-site"), "--config", f"{directory}/site.json",
                       "--enroll", "-"]
            lines = "".join(tokens[site] for site in self.groups[group])
            wait_until(lambda: subprocess.run(command, input=lines, text=True, capture_output=True).returncode == 0,
                       60, f"the enrollment of group {group}")
        for group in groups:
            self.start_group(group)
        wait_until(lambda: self.get_fleet()["leased_count"] == len(self.sites), 60, "a lease at every site")

    def start_group(self, group: str) -> None:
        self.start_process(group, [self.get_binary_path(group, "zephra-site"), "--config",
                                   self.get_path(f"{group}/site.json")], {"GOMAXPROCS": "2"})

    def add_battery_event(self, site: str, event: Any) -> None:
        group = site.rsplit("-", 1)[0]
        path = self.get_path(f"{group}/site.json")
        with open(path) as file:
            config = json.load(file)
        next(item for item in config["sites"] if item["id"] == site)["battery"].setdefault("events", []).append(event)
        with open(path, "w") as file:
            json.dump(config, file)
        self.send_signal(group, signal.SIGHUP)

    def get_fleet(self) -> Any:
        return self.call_leader("GET", "/v1/fleet")

    def set_commitment(self, commitment_wh: int) -> None:
        self.call_leader("PATCH", "/v1/settings", {"commitment_wh": commitment_wh})
        wait_until(lambda: (fleet := self.get_fleet())["commitment_state"] == "enforced" and fleet["contingency"]["met"],
                   60, "the enforced commitment")

    def read_metric(self, node: int, name: str) -> Any:
        _, body = self.send_request(node, "GET", "/metrics", timeout=3)
        match = re.search(rf"^{name} (\S+)", body.get("text", ""), re.M)
        return float(match.group(1)) if match else None

    def read_site_history(self) -> Any:
        return load_site_history(self.directory, self.groups)

    def close(self) -> None:
        for process in [*self.processes.values(), *self.holders.values()]:
            process.kill()
            process.wait()
        shutil.rmtree(self.witness_directory, ignore_errors=True)
        if os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(os.environ["KEEP_DIRECTORY"], ignore_errors=True)
            shutil.move(self.directory, os.environ["KEEP_DIRECTORY"])
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def load_site_history(directory: str, groups: dict[str, Any]) -> Any:
    """Returns the records of each site, ordered by time, with "t" in seconds."""
    records = {}
    for group in groups:
        for line in open(os.path.join(directory, group, "history.jsonl"), errors="replace"):
            if line.startswith("{"):
                try:
                    record = json.loads(line)
                except ValueError:
                    continue
                record["t"] /= 1e9
                if "site" in record:
                    records.setdefault(record["site"], []).append(record)
    for site_records in records.values():
        site_records.sort(key=lambda record: record["t"])
    return records


def compute_battery_power(history: dict[str, list[Any]], instant: float) -> Any:
    """Returns the sum of the batteries' true power in W."""
    total = 0
    for records in history.values():
        battery = next((r["battery"] for r in reversed(records) if "battery" in r and r["t"] <= instant), {})
        if instant < battery.get("until", 0) / 1e9:
            total += battery.get("w", 0)
    return total


def compute_battery_energy(history: dict[str, list[Any]], start: bool, end: Any) -> Any:
    """Returns the batteries' true discharge less charge in Wh between start and end, without blackout supply."""
    total = 0.0
    for records in history.values():
        batteries = [record for record in records if "battery" in record]
        for record, following in zip(batteries, batteries[1:] + [{"t": end}]):
            battery = record["battery"]
            duration = min(following["t"], battery.get("until", 0) / 1e9, end) - max(record["t"], start)
            if duration > 0 and not battery.get("islanded"):
                total += battery.get("w", 0) * duration / 3600
    return total


def parse_time(text: Any) -> Any:
    """Returns an RFC 3339 time as Unix seconds."""
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()
