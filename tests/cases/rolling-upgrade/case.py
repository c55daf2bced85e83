"""Upgrades voters, gateways and site controllers from RELEASED_BINARY_DIRECTORY in a random order, under load.

It requires that the voters never diverge, that no saved change or reading is lost, and that the cluster accepts each request
of probes.py that the released programs accept. While the voters differ, each release leads, replays its log, and sends a
snapshot to the other. With CONTROL=1, the hosts restart with the released programs."""
import argparse
import os
import random
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from feature_check import FeatureChecker
from feature_load import LIMIT_SCOPES, RATED_POWER_W, FeatureRun
from harness import Cluster, Host, SetupError, format_time, read_clock, run_case, wait_until
from operations import recover_cluster
from probes import REGION, Prober
from trade_load import REGIONS

REGION_SIZE, OFFLINE_SECONDS, CUT_SECONDS = 4, 60, 38
# Each voter hashes its state about once a second.
HASH_WAIT_SECONDS = 2.5
READER_COUNT = 8


class UpgradeRun(FeatureRun):
    def __init__(self, cluster: Cluster, new_directory: str) -> None:
        super().__init__(cluster, argparse.Namespace(profile="ample", region_size=REGION_SIZE, upgrade_to=None, keep_old_voter=False))
        self.site_ids = [site for site in self.site_ids if not site.startswith(REGION)]
        self.new_directory, self.prober = new_directory, Prober(cluster)
        self.started_at = read_clock()

    def log_step(self, text: str) -> None:
        print(f"{read_clock() - self.started_at:6.1f} s  {text}")

    def record_result(self, promise: str, is_met: Any, *detail: Any) -> None:
        self.write_record(kind="result", promise=promise, is_met=bool(is_met), detail=detail)

    def submit_change(self, kind: str, method: str, path: str, body: Any = None) -> Any:
        """Omits the field free_sites, which the released nodes refuse."""
        return super().submit_change(kind, method, path, body and {name: value for name, value in body.items() if name != "free_sites"})

    def stop_scope(self) -> None:
        """Stops no scope that contains the region of the probes."""
        scope = random.choice([*REGIONS, *LIMIT_SCOPES, f"site:{self.select_site()}"])
        if saved := self.submit_change("stop", "POST", "/v1/stops", {"scope": scope, "reason": f"load {next(self.sequences)}"}):
            path, deadline = f"/v1/stops/{saved['stop_id']}", read_clock() + random.choice([3, 8])
            while read_clock() < deadline and not self.stopped.wait(0.7):
                self.send_request("read_stop", "GET", path, timeout=2)
            self.submit_change("resume", "DELETE", path)

    def change_commitment(self) -> None:
        """Keeps the shares small, so that the probes' sales always fit."""
        self.submit_change("commitment", "PATCH", "/v1/settings", {"commitment_wh": len(self.cluster.sites) * random.randrange(3000, 5000)})

    def send_signal(self) -> None:
        self.submit_change("signal", "POST", "/v1/signals", {
            "region": random.choice(["", "", "", "north", *LIMIT_SCOPES]), "power_w": random.randint(-60_000, 60_000),
            "timeout_ms": 8000, "source": "other", "sequence": next(self.sequences)})

    def submit_short_schedule(self) -> None:
        """Sells or buys around and inside the scopes of the orders, so that the entries divide the power among nested trades."""
        start = int(time.time()) + 3
        self.submit_change("schedule", "POST", "/v1/schedules", {
            "region": random.choice(["", "north", *LIMIT_SCOPES]), "reference": f"short-{next(self.sequences)}",
            "intervals": [{"start": format_time(start), "end": format_time(start + 12), "power_w": random.randint(-20_000, 30_000)}]})

    def place_call(self) -> None:
        self.submit_change("call", "POST", "/v1/standby-calls", {"power_w": 100_000, "duration_ms": 6000, "refill_ms": 60_000})

    def list_voters(self, is_upgraded: bool) -> list[int]:
        return [node for node in self.cluster.voters if (node in self.cluster.upgraded_directories) == is_upgraded]

    def read_alarm_names(self) -> list[str]:
        return [alarm["name"] for alarm in self.cluster.call_leader("GET", "/v1/alarms")["alarms"]]

    def run_probes(self) -> None:
        phase = f"upgraded hosts {list(self.cluster.upgraded_directories)}, leader {self.cluster.wait_for_leader()}"
        answers = self.prober.run_round()
        self.write_record(kind="probes", phase=phase, answers={name: [status, body.get("reason")] for name, (status, body) in answers.items()})
        for name, (status, response) in answers.items():
            expected_status = self.prober.expected_statuses.get(name)
            if not self.list_voters(False) and name in self.prober.questionable_names:
                if expected_status == 200 != status:
                    print(f"          refused after the upgrade: {name}: {response.get('reason')}")
            elif expected_status == 200:
                self.record_result("a request that the release accepts is accepted", status == 200, name, phase, response)
            elif expected_status:
                self.record_result("a request that the release refuses gets an answer", 200 <= status < 500, name, phase, response)
        time.sleep(HASH_WAIT_SECONDS)
        self.record_result("R4 no alarm replica_divergence", "replica_divergence" not in self.read_alarm_names(), phase)
        self.log_step(f"{sum(status == 200 for status, _ in answers.values())} of {len(answers)} probes accepted with {phase}")

    def restart_host(self, host: Host, signal_number: int, prepare: Callable[[], Any]) -> None:
        cluster, start = self.cluster, read_clock()
        cluster.stop_process(host, signal_number)
        prepare()
        (cluster.start_node if host in self.nodes else cluster.start_group)(host)
        if not wait_until(self.are_nodes_ready, 30):
            self.write_record(kind="failure", detail=f"a node is not ready 30 s after the restart of host {host}")
            raise SetupError(f"a node is not ready 30 s after the restart of host {host}")
        self.write_record(kind="fault", name="kill_minority" if host in self.nodes else "kill_sites", host=host, start=start, end=read_clock())

    def transfer_leadership(self, node: int) -> None:
        start = read_clock()
        self.cluster.call_leader("PUT", f"/v1/cluster/leader/{node}")
        self.cluster.wait_for_leader()
        self.write_record(kind="fault", name="transfer_leader", start=start, end=read_clock())

    def exercise_mixed_voters(self) -> None:
        """Each release leads once. In the first call, a follower of the other replays its log. In the second, it loses its disk."""
        is_second_call = len(self.list_voters(True)) > 1
        for is_leader_upgraded in random.sample([False, True], 2):
            self.transfer_leadership(random.choice(self.list_voters(is_leader_upgraded)))
            follower = random.choice(self.list_voters(not is_leader_upgraded))
            self.run_probes()
            self.restart_host(follower, signal.SIGKILL, lambda: is_second_call and shutil.rmtree(self.cluster.get_data_directory(follower)))
            self.log_step(f"restarted voter {follower}" + " with an empty disk" * is_second_call)
            time.sleep(HASH_WAIT_SECONDS)

    def cut_offline_region(self) -> None:
        """Ends the leases of the region with offline schedules, under a leader of each release. No probe runs in this split."""
        start, pairs = read_clock(), self.cluster.cut_links(["east"], self.nodes)
        for is_leader_upgraded in random.sample([False, True], 2):
            self.transfer_leadership(random.choice(self.list_voters(is_leader_upgraded)))
            time.sleep(CUT_SECONDS / 2)
        self.cluster.restore_links(pairs)
        wait_until(lambda: (fleet := self.cluster.get_fleet())["reachable_count"] == fleet["leased_count"] == len(self.cluster.sites), 30,
                   "a lease at every site after the cut")
        self.write_record(kind="fault", name="long_cut", start=start, end=read_clock())
        self.log_step("the sites have returned from the cut")

    def upgrade_hosts(self, hosts: list[Host]) -> None:
        cluster = self.cluster
        for host in hosts:
            self.restart_host(host, signal.SIGTERM, lambda: cluster.upgraded_directories.update({host: self.new_directory}))
            self.log_step(f"upgraded host {host}")
            if host not in self.nodes:
                time.sleep(3)
            elif host in cluster.voters and self.list_voters(False):
                self.exercise_mixed_voters()
                if len(self.list_voters(True)) == 1:
                    self.cut_offline_region()
            else:
                self.run_probes()

    def check_final_state(self) -> None:
        def check_probe(key: str, version: Any) -> None:
            _, response = self.cluster.send_request(leader, "GET", f"/v1/changes/{key}")
            self.record_result("P3 a saved probe survives", response.get("version") == version, key, version, response)

        leader = self.cluster.wait_for_leader()
        with ThreadPoolExecutor(READER_COUNT) as pool:
            list(pool.map(check_probe, *zip(*self.prober.saved)))
            list(pool.map(lambda key: self.send_request("final_change", "GET", f"/v1/changes/{key}", key=key, node=leader, timeout=15), self.keys))
        self.keys.clear()  # read_final_state would read them one at a time.
        self.record_result("the upgrade completes", wait_until(lambda: "upgrade_incomplete" not in self.read_alarm_names(), 20))


def check_record(directory: str, probe_trade_ids: set[tuple[str, int]]) -> int:
    checker = FeatureChecker(directory)
    for trade in ("order", "call", "schedule"):  # The record has no requests of the probes.
        response = checker.get_final(f"{trade}s")
        response[f"{trade}s"] = [item for item in response[f"{trade}s"] if (f"{trade}_id", item["id"]) not in probe_trade_ids]
    for check in (checker.check_changes, checker.check_reads, checker.check_envelopes, checker.check_reserve, checker.check_telemetry,
                  checker.check_processes, checker.sample_power, checker.build_memberships, checker.check_stops, checker.check_limits,
                  checker.check_events, checker.check_exports):
        check()
    for result in checker.list_records("result"):
        checker.require(result["promise"], result["is_met"], *result["detail"])
    return checker.print_report()


def main(create_cluster: Callable[..., Cluster]) -> int:
    new_directory, released_directory = os.path.abspath(sys.argv[1]), os.path.abspath(os.environ["RELEASED_BINARY_DIRECTORY"])
    random.seed(seed := int(os.environ.get("SEED") or random.randrange(10**6)))
    sys.argv[1] = released_directory  # create_cluster reads it.
    cluster = create_cluster(gateway_count=2)
    # The log of a restored cluster starts after a checkpoint, so a voter with an empty disk needs a snapshot.
    cluster.run_cli("cluster", "backup", cluster.get_path("empty.zip"))
    recover_cluster(cluster, "restore", cluster.get_path("empty.zip"))
    # One group of sites keeps the released program.
    hosts = [*cluster.voters, *cluster.gateways, *random.sample(REGIONS, len(REGIONS) - 1), REGION]
    random.shuffle(hosts)
    print(f"SEED={seed}, order of the hosts: {hosts}")
    cluster.add_sites({region: (region, REGION_SIZE) for region in [*REGIONS, REGION]}, 200_000, RATED_POWER_W, 1000, 3000, 120_000)
    cluster.set_commitment(commitment_wh := len(cluster.sites) * 4000)
    run = UpgradeRun(cluster, released_directory if os.environ.get("CONTROL") else new_directory)
    run.write_record(kind="start", at=read_clock(), sites=cluster.sites, groups=cluster.groups, commitment_wh=commitment_wh,
                     wall_offset=time.time() - read_clock(), offline_seconds=OFFLINE_SECONDS)
    actions = [(run.change_reserves, 0.7), (run.read_sites, 0.5), (run.read_fleet, 0.5), (run.change_commitment, 20), (run.move_site, 6),
               (run.place_order, 3), (run.stop_scope, 8), (run.submit_schedule, 1), (run.follow_award, 0.5), (run.export_readings, 15),
               (run.send_signal, 0.7), (run.submit_short_schedule, 3), (run.place_call, 40), (run.start_raise, 30), (run.drain_site, 10),
               (run.start_rebalance, 30)]
    actions += [(lambda scope=scope: run.set_limit(scope), 1) for scope in LIMIT_SCOPES]
    workers = [threading.Thread(target=run.run_worker, args=action, daemon=True) for action in actions]
    reader = threading.Thread(target=run.read_events, daemon=True)
    for worker in [reader, *workers]:
        worker.start()
    run.run_probes()
    time.sleep(8)
    try:
        run.upgrade_hosts(hosts)
    except SetupError as error:
        print("the upgrade failed:", error)
        return 1
    for node in cluster.voters[:1]:
        run.transfer_leadership(node)
        run.run_probes()
    run.restart_host(cluster.voters[2], signal.SIGKILL, lambda: None)
    run.stopped.set()
    for worker in workers:
        worker.join(60)
    run.log_step("the load has ended")
    run.check_final_state()
    run.site_ids = list(cluster.sites)
    run.read_final_state()
    run.export_readings()
    run.is_stream_finished.set()
    reader.join()
    run.check_processes()
    run.file.close()
    run.log_step("the record is complete")
    return check_record(cluster.directory, run.prober.trade_ids)


if __name__ == "__main__":
    run_case(main)
