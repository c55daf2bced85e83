"""Runs stops, groups, limits, an award, offline schedules, the event stream, exports and an authority's replacement
under random faults. Writes record.jsonl for feature_check.py."""
import argparse
import http.client
import itertools
import json
import os
import random
import ssl
import threading
import time
from collections.abc import Callable
from typing import Any

from harness import API_PORT, Cluster, format_time, parse_time, read_clock, run_case, wait_until
from load import Run
from trade_load import ALL_FAULTS, REGIONS, TradeRun

# north has two groups with limits and moves, south a limit, east offline schedules, and west an award.
GROUPS = ["north/a", "north/b"]
LIMIT_SCOPES = [*GROUPS, "south"]
RATED_POWER_W, OFFLINE_SECONDS, EVENT_TIMEOUT = 200_000, 60, 6
# The load continues for this time after the last fault, because faults excuse some checks.
QUIET_SECONDS = 40


class FeatureRun(TradeRun):
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        self.region_power_w = options.region_size * RATED_POWER_W
        self.site_groups: dict[str, str] = {}
        self.export_numbers, self.is_stream_finished = itertools.count(1), threading.Event()
        self.has_award, self.finished_commands = False, set()
        self.upgraded_groups = REGIONS

    def move_sites(self, groups: dict[str, str]) -> None:
        body = {"sites": [{"site_id": site, "group": group} for site, group in groups.items()]}
        # A node of aedc7887 refuses this field.
        if not self.options.upgrade_to or set(self.nodes) <= set(self.cluster.upgraded_directories):
            body["free_sites"] = True
        if not self.submit_change("move", "POST", "/v1/group-assignments", body):
            return
        self.site_groups.update(groups)
        for site in groups:
            while not self.stopped.wait(0.05):
                status, response = self.send_request("read_site", "GET", f"/v1/sites/{site}", timeout=2)
                if status == 200 and "next_group" not in response:
                    break
                time.sleep(0.5)

    def move_site(self) -> None:
        sites = self.cluster.groups["north"]
        if not self.site_groups:
            self.move_sites({site: GROUPS[index % 2] for index, site in enumerate(sites)})
        else:
            self.swap_group(random.choice(sites[2:]))

    def swap_group(self, site: str) -> None:
        self.move_sites({site: GROUPS[self.site_groups[site] == GROUPS[0]]})

    def place_order(self) -> None:
        """Most orders exceed the limit of their scope."""
        self.submit_change("order", "POST", "/v1/orders", {
            "region": random.choice(LIMIT_SCOPES), "duration_ms": random.randrange(8000, 40_000),
            "power_w": int(self.region_power_w * random.uniform(-0.6, 0.8))})

    def set_limit(self, scope: str) -> None:
        def draw_powers() -> dict[str, int]:
            return {field: int(self.region_power_w * random.uniform(0.03, 0.35)) for field in ("discharge_w", "charge_w")}

        path, powers, start = f"/v1/limits/{scope.replace('/', '-')}", draw_powers(), int(time.time() + random.uniform(3, 25))
        body = random.choice([powers, {**powers, "default": {field: power // 3 for field, power in powers.items()}}, {
            "steps": [{"start": format_time(start), "end": format_time(start + 900), **powers}], "default": draw_powers()}])
        self.submit_change("limit", "PUT", path, {"scope": scope, **body})
        deadline = read_clock() + random.uniform(5, 45)
        while read_clock() < deadline and not self.stopped.wait(0.7):
            self.send_request("read_limit", "GET", path, timeout=2)
        if random.random() < 0.15:
            self.submit_change("remove_limit", "DELETE", path)

    def stop_scope(self) -> None:
        scope = random.choice(["fleet", *REGIONS, *LIMIT_SCOPES, f"site:{random.choice(self.site_ids)}"])
        if saved := self.submit_change("stop", "POST", "/v1/stops", {"scope": scope, "reason": f"load {next(self.sequences)}"}):
            path, deadline = f"/v1/stops/{saved['stop_id']}", read_clock() + random.choice([4, 8, 12, 36])
            while read_clock() < deadline and not self.stopped.wait(0.7):
                self.send_request("read_stop", "GET", path, timeout=2)
            self.submit_change("resume", "DELETE", path)

    def submit_schedule(self) -> None:
        """Sells one interval in east, and returns after its end."""
        start = int(time.time()) + 6
        interval = {"start": format_time(start), "end": format_time(start + random.choice([30, 100])),
                    "power_w": int(self.region_power_w * random.uniform(0.1, 0.4))}
        if self.submit_change("schedule", "POST", "/v1/schedules", {
                "region": "east", "reference": f"sale-{start}", "intervals": [interval], "offline_duration_ms": OFFLINE_SECONDS * 1000}):
            while time.time() < parse_time(interval["end"]) and not self.stopped.wait(1):
                self.send_request("read_offline", "GET", "/v1/offline-delivery", timeout=2)

    def follow_award(self) -> None:
        power_w = self.region_power_w // 4
        if not self.has_award:
            interval = {"start": format_time(time.time() + 2), "end": format_time(time.time() + 1800), "up_w": power_w, "down_w": power_w}
            self.has_award = bool(self.submit_change("award", "POST", "/v1/awards", {
                "name": "regulation", "scope": "west", "duration_ms": 300_000, "intervals": [interval]}))
            return
        self.submit_change("signal", "POST", "/v1/signals", {
            "award": "regulation", "power_w": int(power_w * random.uniform(-1.15, 1.15)), "timeout_ms": 10_000,
            "source": "load", "sequence": next(self.sequences)})
        self.send_request("read_award", "GET", "/v1/awards/regulation", timeout=2)
        self.stopped.wait(4)

    def read_events(self) -> None:
        """Reads the stream from one random node after another, for up to 8 s each."""
        cursor = ""
        while not self.is_stream_finished.wait(0.2):
            node, deadline, fields = random.choice(self.nodes), read_clock() + random.uniform(0, 8), {}
            connection = http.client.HTTPSConnection(self.cluster.addresses[node], API_PORT, context=self.cluster.tls_context,
                                                     timeout=EVENT_TIMEOUT)
            try:
                connection.request("GET", "/v1/events", headers={"Authorization": f"Bearer {self.cluster.token}", "Last-Event-ID": cursor})
                response = connection.getresponse()
                self.write_record(kind="stream", node=node, at=read_clock(), http_status=response.status, cursor=cursor)
                while response.status == 200 and read_clock() < deadline and (line := response.readline().decode()):
                    if line != "\n":
                        name, _, value = line.partition(": ")
                        fields[name] = value.strip()
                    elif "event" in fields:
                        if fields["event"] in ("ready", "change"):
                            self.write_record(kind=f"event_{fields['event']}", node=node, at=read_clock(), data=json.loads(fields["data"]))
                        cursor, fields = fields["id"], {}
            except (OSError, http.client.HTTPException):
                pass
            connection.close()

    def export_readings(self) -> bool:
        name, start = f"export-{next(self.export_numbers)}.csv", read_clock()
        result = self.cluster.run_cli("export", "readings", "--from", "-2h", "--to", format_time(time.time() + 3600), "--cursor",
                                      self.cluster.get_path("cursor.json"), "--output", self.cluster.get_path(name), check=False)
        self.write_record(kind="export", name=name, start=start, end=read_clock(), exit_code=result.returncode, error=result.stderr[-300:])
        return result.returncode == 0

    def replace_authority(self) -> bool:
        """Repeats the two commands until each has succeeded once. Returns True after finish."""
        cluster = self.cluster
        for command in (["replace", "--nodes", ",".join(map(str, self.nodes)), "--wait", "10s"], ["finish"]):
            if command[0] in self.finished_commands:
                continue
            start = read_clock()
            result = cluster.run_cli("authority", *command, "--cluster", cluster.get_path("cluster"), check=False)
            cluster.tls_context.load_verify_locations(cluster.get_path("cluster/ca.pem"))
            self.write_record(kind="authority", command=command[0], start=start, end=read_clock(), exit_code=result.returncode,
                              error=result.stderr[-300:])
            if result.returncode != 0:
                return False
            self.finished_commands.add(command[0])
        return True

    def probe_previous_authority(self, context: ssl.SSLContext) -> None:
        for node in self.nodes:
            connection = http.client.HTTPSConnection(self.cluster.addresses[node], API_PORT, context=context, timeout=5)
            try:
                connection.connect()
                is_trusted = True
            except ssl.SSLCertVerificationError:
                is_trusted = False
            self.write_record(kind="previous_authority", node=node, is_trusted=is_trusted)

    def inject_fault(self, name: str) -> None:
        if name == "long_outage":
            self.restart_nodes(self.cluster.voters, 40, prepare=self.cluster.delete_witness)
        elif name == "long_cut":
            pairs, end = self.cluster.cut_links(["north", "east"], self.nodes), read_clock() + OFFLINE_SECONDS + 10
            time.sleep(14)
            if "north-0" in self.site_groups:  # move_site leaves this site alone.
                self.swap_group("north-0")
            time.sleep(max(end - read_clock(), 0))
            self.cluster.restore_links(pairs)
        else:
            super().inject_fault(name)


def main(create_cluster: Callable[..., Cluster]) -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("binary_directory")
    for name, default in (("seed", 1), ("seconds", 180), ("voters", 3), ("gateways", 2), ("region-size", 8)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--faults", default=ALL_FAULTS + ",long_cut,long_outage", help="names separated by commas")
    parser.add_argument("--upgrade-to", type=os.path.abspath, help="binary directory of a rolling upgrade")
    parser.set_defaults(profile="ample", keep_old_voter=False)
    options = parser.parse_args()
    random.seed(options.seed)
    cluster = create_cluster(voter_count=options.voters, gateway_count=options.gateways)
    cluster.add_sites({region: (region, options.region_size) for region in REGIONS}, 200_000, RATED_POWER_W, 1000, 3000, 120_000,
                      lambda: {"clock_offset_ms": random.randint(-4000, 4000), "clock_drift_ppm": random.randint(-3000, 3000)})
    cluster.set_commitment(commitment_wh := len(cluster.sites) * 4000)
    cluster.upgraded_directories["cli"] = options.upgrade_to or cluster.binary_directory
    previous_context = ssl.create_default_context(cafile=cluster.get_path("cluster/ca.pem"))
    run = FeatureRun(cluster, options)
    run.write_record(kind="start", at=read_clock(), sites=cluster.sites, groups=cluster.groups, commitment_wh=commitment_wh,
                     wall_offset=time.time() - read_clock(), upgrades=bool(options.upgrade_to), offline_seconds=OFFLINE_SECONDS)
    actions = [(run.change_reserves, 0.7), (run.read_sites, 0.3), (run.read_fleet, 0.5), (run.change_commitment, 20),
               (run.start_rebalance, 20), (run.move_site, 12), (run.place_order, 3), (run.stop_scope, 15), (run.submit_schedule, 2),
               (run.follow_award, 1), (run.export_readings, 8), (run.replace_authority, options.seconds / 8)]
    actions += [(lambda scope=scope: run.set_limit(scope), 1) for scope in LIMIT_SCOPES]
    workers = [threading.Thread(target=run.run_worker, args=action, daemon=True) for action in actions]
    reader = threading.Thread(target=run.read_events, daemon=True)
    for worker in [reader, *workers]:
        worker.start()
    Run.inject_faults(run)
    while run.upgrade_next_host():
        time.sleep(8)
    time.sleep(QUIET_SECONDS)
    run.stopped.set()
    for worker in workers:
        worker.join(120)
    wait_until(run.replace_authority, 60, interval=2)
    run.read_final_state()
    run.probe_previous_authority(previous_context)
    run.export_readings()
    run.is_stream_finished.set()
    reader.join()
    run.check_processes()
    run.file.close()
    return 0


if __name__ == "__main__":
    run_case(main)
