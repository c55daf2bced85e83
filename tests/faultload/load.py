"""Runs skewed operator load under random faults, and writes record.jsonl for check.py. See README.md."""
import argparse
import itertools
import json
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable
from typing import Any

from harness import Cluster, format_time, read_clock, run_case, wait_until

REGIONS = ["north", "south", "east", "west", "central"]
CAPACITY_WH, RATED_POWER_W = 20_000, 200_000
MAX_FIRST_DELAY, MAX_PROBE_ATTEMPT_COUNT = 10, 8


class Run:
    def __init__(self, cluster: Cluster, options: Any) -> None:
        self.cluster, self.options = cluster, options
        self.file, self.lock = open(cluster.get_path("record.jsonl"), "w"), threading.Lock()
        self.stopped, self.key_numbers, self.keys = threading.Event(), itertools.count(1), []
        self.nodes = cluster.voters + cluster.gateways
        self.site_ids = list(cluster.sites)
        random.shuffle(self.site_ids)
        self.fleet_power_w = len(self.site_ids) * RATED_POWER_W
        self.old_disks, self.upgraded_groups = set(), REGIONS[:1]

    def write_record(self, **record: Any) -> None:
        with self.lock:
            self.file.write(json.dumps(record) + "\n")

    def send_request(self, kind: str, method: str, path: str, body: Any = None, key: str | None = None, node: int | None = None, timeout: float | None = None) -> Any:
        node, sent_at = node or random.choice(self.nodes), read_clock()
        status, response = self.cluster.send_request(node, method, path, body, key,
                                                     timeout or random.choice([0.3, 3, 3, 11]))
        self.write_record(kind=kind, method=method, path=path, body=body, key=key, node=node, sent_at=sent_at,
                          answered_at=read_clock(), status=status, response=response)
        return status, response

    def submit_change(self, kind: str, method: str, path: str, body: Any = None) -> Any:
        key = f"key-{next(self.key_numbers)}"
        self.keys.append(key)
        if random.random() < 0.15:
            threading.Thread(target=self.send_request, args=(kind, method, path, body, key), daemon=True).start()
        for _ in range(random.choice([1, 4, 4])):
            status, response = self.send_request(kind, method, path, body, key)
            if status == 200 or response.get("final"):
                break
        if random.random() < 0.15:
            self.send_request(kind, method, path, body, key)
        if random.random() < 0.2:
            self.send_request("read_change", "GET", f"/v1/changes/{key}", key=key)
        return response if status == 200 else None

    def select_site(self) -> Any:
        return self.site_ids[int(len(self.site_ids) * random.random() ** 4)]

    def change_reserves(self) -> None:
        sites = {self.select_site() for _ in range(random.choice([1, 1, 1, 8]))}
        reserves = [{"site_id": site, "client_reserve_wh": random.randrange(1500, 8000)} for site in sites]
        self.submit_change("reserve", "POST", "/v1/client-reserves", {"reserves": reserves})
        self.send_request("read_site", "GET", f"/v1/sites/{sites.pop()}")

    def change_commitment(self) -> None:
        commitment_wh = int(len(self.site_ids) * CAPACITY_WH * random.uniform(0.15, 0.28))
        self.submit_change("commitment", "PATCH", "/v1/settings", {"commitment_wh": commitment_wh})

    def read_sites(self) -> None:
        if random.random() < 0.9:
            self.send_request("read_site", "GET", f"/v1/sites/{self.select_site()}")
        else:
            self.send_request("read_sites", "GET", f"/v1/sites?region={random.choice(REGIONS)}&limit=30")

    def read_fleet(self) -> None:
        self.send_request("read_fleet", "GET", "/v1/fleet")

    def place_order(self) -> None:
        body = {"power_w": int(self.fleet_power_w * random.uniform(-0.6, 0.9))}
        if random.random() < 0.25:
            body = {"power_w": body["power_w"] // 5, "region": random.choice(REGIONS), "duration_ms": 8000}
        saved = self.submit_change("order", "POST", "/v1/orders", body)
        if saved and random.random() < 0.1:
            self.submit_change("cancel_order", "DELETE", f"/v1/orders/{saved['order_id']}")

    def place_call(self) -> None:
        body = {"power_w": int(self.fleet_power_w * random.uniform(0.1, 0.5)), "duration_ms": 10_000, "refill_ms": 40_000}
        self.submit_change("call", "POST", "/v1/standby-calls", body)

    def submit_schedule(self) -> None:
        start = time.time() + 8
        intervals = [{"start": format_time(start), "end": format_time(start + 8),
                      "power_w": int(self.fleet_power_w * random.uniform(-0.1, 0.1))}]
        saved = self.submit_change("schedule", "POST", "/v1/schedules",
                                   {"reference": f"sale-{start}", "intervals": intervals})
        if saved and random.random() < 0.3:
            self.submit_change("withdraw_schedule", "DELETE", f"/v1/schedules/{saved['schedule_id']}")

    def start_raise(self) -> None:
        self.submit_change("raise", "POST", "/v1/reserve-raises", {
            "site_ids": list({self.select_site() for _ in range(6)}), "reserve_percent": random.randrange(40, 95),
            "ready_by": format_time(time.time() + 10), "until": format_time(time.time() + 25)})

    def drain_site(self) -> None:
        path = f"/v1/sites/{self.select_site()}/service"
        self.submit_change("service", "PUT", path, {"in_service": False})
        deadline = read_clock() + random.uniform(1, 30)
        while read_clock() < deadline and not self.stopped.wait(0.3):
            self.send_request("read_site", "GET", path.removesuffix("/service"))
        while not self.submit_change("service", "PUT", path, {"in_service": True}):
            time.sleep(1)

    def start_rebalance(self) -> None:
        weights = [{"site_id": site, "weight": random.choice([0, 0.5, 1, 3])} for site in self.site_ids]
        self.submit_change("rebalance", "POST", "/v1/rebalance", {"weights": weights})

    def grow_log(self) -> None:
        """Saves a refusal of about 2 MiB, so that the voters write checkpoints and send snapshots."""
        weights = [{"site_id": f"{index:060d}", "weight": 1} for index in range(25_000)]
        self.cluster.send_request(random.choice(self.cluster.voters), "POST", "/v1/rebalance", {"weights": weights})

    def run_worker(self, action: Callable[[], Any], mean_interval: float) -> None:
        """Runs action within MAX_FIRST_DELAY, so that a short run has every action, and then at random intervals."""
        delay = min(random.expovariate(1 / mean_interval), random.uniform(0, MAX_FIRST_DELAY))
        while not self.stopped.wait(delay):
            action()
            delay = random.expovariate(1 / mean_interval)

    def restart_nodes(self, nodes: list[int], downtime: float, signal_number: int = signal.SIGKILL, prepare: Any = None) -> None:
        for node in nodes:
            self.cluster.send_signal(node, signal_number)
        for node in nodes:
            self.cluster.stop_process(node, signal_number)
            if prepare:
                prepare(node)
        time.sleep(downtime)
        for node in nodes:
            self.cluster.start_node(node)

    def damage_disk(self, node: int) -> None:
        directory = self.cluster.get_data_directory(node)
        mode = "old" if node in self.old_disks else random.choice(["empty", "corrupt", "truncated"])
        print("  disk of node", node, "is", mode)
        if mode in ("old", "empty"):
            shutil.rmtree(directory)
        if mode == "old":
            self.old_disks.remove(node)
            os.rename(directory + ".copy", directory)
        for parent, _, names in os.walk(directory) if mode in ("corrupt", "truncated") else []:
            for path in (os.path.join(parent, name) for name in names):
                size = os.path.getsize(path)
                if size > 100 and random.random() < 0.4:
                    with open(path, "r+b") as file:
                        file.seek(random.randrange(size - 8))
                        file.truncate() if mode == "truncated" else file.write(os.urandom(8))

    def copy_disk(self, node: int) -> None:
        if node not in self.old_disks and random.random() < 0.4:
            self.old_disks.add(node)
            shutil.copytree(self.cluster.get_data_directory(node), self.cluster.get_data_directory(node) + ".copy")

    def are_nodes_ready(self) -> Any:
        return all(self.cluster.send_request(node, "GET", "/readyz", timeout=2)[0] == 200 for node in self.nodes)

    def inject_fault(self, name: str) -> None:
        cluster, duration = self.cluster, random.uniform(0.5, 7)
        leader, groups = cluster.wait_for_leader(), list(cluster.groups)
        followers = random.sample([node for node in cluster.voters if node != leader], len(cluster.voters) - 1)
        minority, group = [leader] + followers[:len(cluster.voters) // 2 - 1], random.choice(groups)

        def cut_for(seconds: float, sources: list[Any], destinations: list[Any], is_one_way: bool = False) -> None:
            pairs = cluster.cut_links(sources, destinations, is_one_way)
            time.sleep(seconds)
            cluster.restore_links(pairs)

        def pause_for(seconds: float, hosts: list[Any]) -> None:
            for signal_number, delay in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)):
                for host in hosts:
                    cluster.send_signal(host, signal_number)
                time.sleep(delay)

        if name == "kill_minority":
            self.restart_nodes(minority, duration, prepare=self.copy_disk)
        elif name == "stop_leader":
            self.restart_nodes([leader], duration, signal.SIGTERM)
        elif name == "kill_in_rebalance":
            self.start_rebalance()
            time.sleep(random.uniform(0, 0.4))
            self.restart_nodes([leader], duration)
        elif name == "power_loss":
            self.restart_nodes(cluster.voters, duration, prepare=cluster.delete_witness)
        elif name == "damage_disk":
            self.restart_nodes([random.choice([leader, followers[0]])], duration / 4, prepare=self.damage_disk)
        elif name == "kill_gateway":
            self.restart_nodes(random.sample(cluster.gateways, min(1, len(cluster.gateways))), duration)
        elif name == "pause_nodes":
            pause_for(duration, random.choice([[leader], random.sample(self.nodes, random.randint(1, 3))]))
        elif name == "isolate_minority":
            side = minority + cluster.gateways[:1] + [group]
            others = [host for host in self.nodes + groups if host not in side]
            cut_for(duration * 2, *random.sample([side, others], 2), is_one_way=random.random() < 0.5)
        elif name == "cut_one_link":
            cut_for(duration, [leader], [random.choice(followers + cluster.gateways)], random.random() < 0.5)
        elif name == "transfer_leader":
            cluster.send_request(leader, "PUT", f"/v1/cluster/leader/{followers[0]}")
        elif name == "kill_sites":
            cluster.stop_process(group)
            time.sleep(duration)
            cluster.start_group(group)
        elif name == "pause_sites":
            pause_for(duration * 3, [group])
        elif name == "cut_region":
            direction = random.choice(["both", "both", "uplink", "downlink"])
            ends = (self.nodes, [group]) if direction == "downlink" else ([group], self.nodes)
            pairs, cut_at = cluster.cut_links(*ends, direction != "both"), read_clock()
            time.sleep(random.uniform(0, 12))
            self.inject_fault(random.choice(["kill_in_rebalance", "pause_nodes", "transfer_leader", "power_loss"]))
            time.sleep(max(0, cut_at + random.choice([15, 42, 50]) - read_clock()))
            self.write_record(kind="region_cut", group=group, direction=direction, start=cut_at, end=read_clock())
            cluster.restore_links(pairs)

    def probe_cluster_version(self) -> None:
        """Drops a direction from a limit far above one site's power. Only cluster version 7 refuses that."""
        cluster, path, key = self.cluster, "/v1/limits/version-probe", os.urandom(8).hex()
        body = {"scope": f"site:{self.site_ids[-1]}", "discharge_w": 100 * RATED_POWER_W}
        cluster.call_leader("PUT", path, {**body, "charge_w": body["discharge_w"]})
        for _ in range(MAX_PROBE_ATTEMPT_COUNT):
            status, response = cluster.send_request(cluster.wait_for_leader(), "PUT", path, body, key)
            if status == 200 or response.get("final"):
                break
            time.sleep(0.5)
        cluster.call_leader("DELETE", path)
        self.write_record(kind="version_probe", at=read_clock(), http_status=status, response=response,
                          is_upgraded=set(self.cluster.voters) <= set(self.cluster.upgraded_directories))

    def upgrade_next_host(self) -> bool:
        """Restarts the next node from upgrade_to, and then each of upgraded_groups. Returns False if none remains."""
        cluster = self.cluster
        hosts = [host for host in self.nodes + self.upgraded_groups if host not in cluster.upgraded_directories]
        if self.options.keep_old_voter and not self.stopped.is_set():
            hosts = [host for host in hosts if host != cluster.voters[-1]]
        if not self.options.upgrade_to or not hosts:
            return False
        host, start = hosts[0], read_clock()
        self.probe_cluster_version()
        cluster.stop_process(host, signal.SIGTERM)
        cluster.upgraded_directories[host] = self.options.upgrade_to
        (cluster.start_node if host in self.nodes else cluster.start_group)(host)
        if not wait_until(self.are_nodes_ready, 40):
            self.write_record(kind="failure", detail=f"a node is not ready 40 s after the upgrade of host {host}")
        self.write_record(kind="fault", name="upgrade_node" if host in self.nodes else "kill_sites", host=host,
                          start=start, end=read_clock())
        return True

    def check_processes(self) -> None:
        for host, process in list(self.cluster.processes.items()):
            if process.poll() is not None:
                self.write_record(kind="failure", detail=f"process {host} exited with {process.returncode}")
                (self.cluster.start_node if host in self.nodes else self.cluster.start_group)(host)

    def inject_faults(self) -> None:
        names = self.options.faults.split(",")
        deadline = read_clock() + self.options.seconds
        for name in itertools.chain.from_iterable(random.sample(names, len(names)) for _ in itertools.count()):
            if read_clock() > deadline:
                return
            start = read_clock()
            print(f"{start:.1f} {name}")
            self.inject_fault(name)
            self.write_record(kind="fault", name=name, start=start, end=read_clock())
            time.sleep(random.uniform(0.5, 4))
            self.check_processes()
            if not wait_until(self.are_nodes_ready, 40):
                self.write_record(kind="failure", detail=f"a node is not ready 40 s after {name} at {start:.1f}")
            self.upgrade_next_host()

    def read_final_state(self) -> None:
        while self.upgrade_next_host():
            pass
        cluster, drained_at = self.cluster, read_clock()
        if not wait_until(lambda: cluster.get_fleet()["reachable_count"] == len(self.site_ids), 60):
            self.write_record(kind="failure", detail="a site is unreachable 60 s after the last fault")
        time.sleep(6)
        options = {"node": cluster.wait_for_leader(), "timeout": 15}
        for key in self.keys:
            self.send_request("final_change", "GET", f"/v1/changes/{key}", key=key, **options)
        self.send_request("read_sites", "GET", "/v1/sites?limit=10000", **options)
        self.send_request("final_orders", "GET", "/v1/orders?ended_count=10000", **options)
        self.send_request("final_calls", "GET", "/v1/standby-calls", **options)
        self.send_request("final_schedules", "GET", "/v1/schedules?ended_count=10000", **options)
        query = ""
        while query is not None:
            _, page = self.send_request("final_audit", "GET", "/v1/audit?limit=10000" + query, **options)
            query = "&page_token=" + page["next_page_token"] if page.get("next_page_token") else None
        for node in cluster.voters:  # Only the leader reads its store, so each voter leads once.
            cluster.call_leader("PUT", f"/v1/cluster/leader/{node}")
            cluster.wait_for_leader()
            self.send_request("read_sites", "GET", "/v1/sites?limit=10000", node=node, timeout=15)
            for site in self.site_ids:
                self.send_request("final_meter", "GET", f"/v1/meter-data?site={site}", node=node, timeout=15)
        if self.options.upgrade_to:
            self.probe_cluster_version()
        self.write_record(kind="end", drained_at=drained_at)


def main(create_cluster: Callable[..., Cluster]) -> Any:
    parser = argparse.ArgumentParser()
    parser.add_argument("binary_directory")
    for name, default in (("seed", 1), ("seconds", 180), ("voters", 5), ("gateways", 2), ("region-size", 20)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--upgrade-to", type=os.path.abspath, help="binary directory of a rolling upgrade")
    parser.add_argument("--keep-old-voter", action="store_true", help="upgrades the last voter only after the load")
    parser.add_argument("--grow-log", action="store_true")
    parser.add_argument("--no-contingency", action="store_true")
    parser.add_argument("--faults", default="kill_minority,stop_leader,kill_in_rebalance,power_loss,damage_disk,"
                        "damage_disk,kill_gateway,pause_nodes,isolate_minority,cut_one_link,transfer_leader,"
                        "kill_sites,pause_sites,cut_region")
    options = parser.parse_args()
    random.seed(options.seed)
    cluster = create_cluster(voter_count=options.voters, gateway_count=options.gateways)
    cluster.add_sites({region: (region, options.region_size) for region in REGIONS}, CAPACITY_WH, RATED_POWER_W,
                      1000, 3000, 12_000, lambda: {"clock_offset_ms": random.randint(-8000, 8000),
                                                   "clock_drift_ppm": random.randint(-5000, 5000)})
    if options.no_contingency:
        cluster.call_leader("PATCH", "/v1/settings", {"contingency": {"mode": "none"}})
    cluster.set_commitment(commitment_wh := len(cluster.sites) * CAPACITY_WH // 5)
    run = Run(cluster, options)
    run.write_record(kind="start", at=read_clock(), sites=cluster.sites, groups=cluster.groups,
                     commitment_wh=commitment_wh, wall_offset=time.time() - read_clock(), upgrades=bool(options.upgrade_to))
    actions = [(run.change_reserves, 0.4)] * 5 + [(run.read_sites, 0.15)] * 4 + [(run.read_fleet, 0.5)] * 3 + [
        (run.change_commitment, 8), (run.place_order, 3), (run.place_call, 70), (run.submit_schedule, 15),
        (run.start_raise, 20), (run.drain_site, 5), (run.start_rebalance, 15)] + [(run.grow_log, 0.7)] * options.grow_log
    workers = [threading.Thread(target=run.run_worker, args=action, daemon=True) for action in actions]
    for worker in workers:
        worker.start()
    run.inject_faults()
    run.stopped.set()
    for worker in workers:
        worker.join(60)
    run.read_final_state()
    run.check_processes()
    run.file.close()
    return 0


if __name__ == "__main__":
    run_case(main)
