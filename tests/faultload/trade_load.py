"""Runs orders, schedules, signals, calls and raises under random faults. Writes record.jsonl for trade_check.py."""
import argparse
import itertools
import os
import random
import threading
import time
from collections.abc import Callable
from typing import Any

from harness import Cluster, SetupError, format_time, parse_time, read_clock, run_case, wait_until
from load import Run

REGIONS = ["north", "south", "east", "west"]
CENTER_FAULTS = "kill_minority,stop_leader,kill_in_rebalance,transfer_leader,cut_one_link,kill_gateway,damage_disk"
ALL_FAULTS = CENTER_FAULTS + ",power_loss,pause_nodes,isolate_minority,kill_sites,pause_sites,cut_region"


class TradeRun(Run):
    """Repeats each change under one key until its outcome is known."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        self.fleet_power_w = sum(site["rated_power_w"] for site in cluster.sites.values())
        self.capacity_wh = sum(site["capacity_wh"] for site in cluster.sites.values())
        self.last_responses, self.last_trade_end = threading.local(), 0.0
        self.settlement_period = f"from={format_time(time.time() - 600)}&to={format_time(time.time() + 7200)}"
        self.is_tight, self.sequences = options.profile == "tight", itertools.count(1)

    def submit_change(self, kind: str, method: str, path: str, body: Any = None) -> Any:
        key = f"key-{next(self.key_numbers)}"
        self.keys.append(key)
        for _ in range(60):
            status, response = self.send_request(kind, method, path, body, key, timeout=1.5)
            if status == 200 or 400 <= status < 500:
                break
            time.sleep(0.1)
        self.last_responses.value = response
        if status == 200 and body:
            start = parse_time(body["start"]) if "start" in body else time.time()
            self.last_trade_end = max([self.last_trade_end, start + body.get("duration_ms", 8000) / 1000] +
                                      [parse_time(item["end"]) for item in body.get("intervals", [])])
        return response if status == 200 else None

    def select_scope(self, low: float, high: float) -> tuple[dict[str, str], Callable[[], int]]:
        """Returns the scope's request fields, and a generator of powers between the fractions low and high."""
        region = random.choice(REGIONS[:2]) if random.random() < 0.45 else None
        power_w = sum(site["rated_power_w"] for site in self.cluster.sites.values() if region in (None, site["region"]))
        return {"region": region} if region else {}, lambda: int(power_w * self.options.power_scale * random.uniform(low, high))

    def select_offline_fields(self) -> dict[str, int]:
        return {"offline_duration_ms": 120_000} if self.options.offline and random.random() < 0.7 else {}

    def place_order(self) -> None:
        scope, get_power = self.select_scope(*((-0.7, 0.8) if self.is_tight else (-0.12, 0.15)))
        body = {**scope, "power_w": get_power(), "duration_ms": random.randrange(6000, 30_000), "price_per_mwh": 50}
        if random.random() < 0.3:
            body["start"] = format_time(time.time() + random.uniform(3, 40))
        saved = self.submit_change("order", "POST", "/v1/orders", body)
        if saved and random.random() < 0.2 and not self.stopped.wait(random.uniform(1, 10)):
            self.submit_change("cancel_order", "DELETE", f"/v1/orders/{saved['order_id']}")

    def submit_schedule(self) -> None:
        scope, get_power = self.select_scope(*((-0.3, 0.7) if self.is_tight else (-0.1, 0.12)))

        def create_body(delay: float) -> dict[str, Any]:
            start, intervals = int(time.time() + delay), []
            for _ in range(random.randint(1, 3)):
                end = start + random.randint(8, 25)
                intervals.append({"start": format_time(start), "end": format_time(end), "power_w": get_power()})
                start = end + random.choice([0, 0, 6])
            return {**scope, "reference": reference, "intervals": intervals, "price_per_mwh": 80, **self.select_offline_fields()}

        def scale_body(body: dict[str, Any], factor: float) -> dict[str, Any]:
            return {**body, "intervals": [{**item, "power_w": int(item["power_w"] * factor)} for item in body["intervals"]]}

        reference = f"sale-{next(self.sequences)}"
        body = create_body(random.uniform(4, 45))
        saved = self.submit_change("schedule", "POST", "/v1/schedules", body)
        for _ in range(0 if saved else 3):
            percent = self.last_responses.value.get("fit", {}).get("percent", 0)
            if not saved and percent > 3:
                body = scale_body(body, percent / 101)
                saved = self.submit_change("schedule", "POST", "/v1/schedules", body)
        if saved and all(item["power_w"] > 0 for item in body["intervals"]) and not self.stopped.wait(random.uniform(1, 15)):
            # TRD15 requires that this amendment is accepted, unless a later charge depends on the discharge.
            self.submit_change("reduce_schedule", "PUT", f"/v1/schedules/{saved['schedule_id']}",
                               scale_body(body, random.choice([1, 0.97, 0.7])))
        if saved and random.random() < 0.3 and not self.stopped.wait(random.uniform(1, 25)):
            path = f"/v1/schedules/{saved['schedule_id']}"
            if random.random() < 0.3:
                self.submit_change("withdraw_schedule", "DELETE", path)
            else:
                self.submit_change("amend_schedule", "PUT", path, create_body(random.uniform(-3, 10)))

    def send_signals(self) -> None:
        scope, get_power = self.select_scope(*((-0.3, 0.3) if self.is_tight else (-0.08, 0.08)))
        for _ in range(random.randint(1, 5)):
            self.submit_change("signal", "POST", "/v1/signals", {
                **scope, "power_w": get_power(), "timeout_ms": 8000, "source": "load", "sequence": next(self.sequences)})
            if self.stopped.wait(random.uniform(2, 6)):
                return

    def place_call(self) -> None:
        body = {"power_w": int(self.fleet_power_w * self.options.power_scale * random.uniform(0.05, 0.3 if self.is_tight else 0.15)),
                "duration_ms": random.randrange(8000, 25_000), "refill_ms": 60_000, "price_per_mwh": 300, **self.select_offline_fields()}
        if random.random() < 0.4:
            body["start"] = format_time(time.time() + random.uniform(3, 25))
        saved = self.submit_change("call", "POST", "/v1/standby-calls", body)
        if saved and random.random() < 0.25 and not self.stopped.wait(random.uniform(2, 15)):
            self.submit_change("end_call", "DELETE", f"/v1/standby-calls/{saved['call_id']}")

    def start_raise(self) -> None:
        self.submit_change("raise", "POST", "/v1/reserve-raises", {
            "site_ids": random.sample(self.site_ids, 2), "reserve_percent": random.randrange(30, 80 if self.is_tight else 40),
            "ready_by": format_time(time.time() + 40), "until": format_time(time.time() + 55)})

    def change_commitment(self) -> None:
        self.submit_change("commitment", "PATCH", "/v1/settings",
                           {"commitment_wh": int(self.capacity_wh * random.uniform(0.17, 0.25))})

    def change_settings(self) -> None:
        self.submit_change("settings", "PATCH", "/v1/settings", random.choice([
            {"reserve_accounting": "overlapping"}, {"reserve_accounting": "stacked"}, {"reserve_accounting": "stacked"},
            {"contingency": {"mode": "none"}}, {"contingency": {"mode": "largest_region"}},
            {"call_duration_ms": random.choice([60_000, 120_000] if self.is_tight else [3_600_000, 14_400_000])},
            {"standby_call_in_split": random.random() < 0.5}]))

    def stop_scope(self) -> None:
        """Stops a region without trades of its own, so that every target stays feasible, or one site."""
        scope = random.choice([*REGIONS[2:], f"site:{random.choice(self.site_ids)}"])
        if saved := self.submit_change("stop", "POST", "/v1/stops", {"scope": scope, "reason": "load"}):
            self.stopped.wait(random.uniform(4, 20))
            self.submit_change("resume", "DELETE", f"/v1/stops/{saved['stop_id']}")

    def disturb_battery(self) -> None:
        site, start = random.choice(self.site_ids), read_clock()
        events = random.choice([({"action": "fail"}, {"action": "repair"}),
                                ({"action": "blackout", "load_w": 40_000}, {"action": "restore_grid"})])
        self.cluster.add_battery_event(site, events[0])
        self.stopped.wait(random.uniform(3, 25))
        self.cluster.add_battery_event(site, events[1])
        self.write_record(kind="battery_fault", site=site, name=events[0]["action"], start=start, end=read_clock())

    def read_state(self) -> None:
        self.send_request("read_fleet", "GET", "/v1/fleet", timeout=2)
        self.send_request("read_calls", "GET", "/v1/standby-calls", timeout=2)
        self.send_request("read_raises", "GET", "/v1/reserve-raises", timeout=2)
        self.send_request("read_alarms", "GET", "/v1/alarms", timeout=2)
        self.send_request("read_site", "GET", f"/v1/sites/{random.choice(self.site_ids)}", timeout=2)

    def place_separate_order(self) -> None:
        """Overlaps no other trade, so that the batteries' history alone determines its energy."""
        scope, get_power = self.select_scope(-0.6, 0.6)
        duration_ms = random.randrange(3000, 15_000)
        self.submit_change("order", "POST", "/v1/orders", {**scope, "power_w": get_power(), "duration_ms": duration_ms})
        self.stopped.wait(duration_ms / 1000 + 0.5)

    def read_settlement(self, site_report_count: int = 2) -> None:
        """Reads the rows by trade and by interval, and by site for at most site_report_count trades."""
        path = f"/v1/settlement?{self.settlement_period}"
        _, report = self.send_request("read_settlement", "GET", f"{path}&by=trade", timeout=5)
        self.send_request("read_settlement", "GET", f"{path}&by=interval&interval_minutes=5", timeout=5)
        trades = [row["trade"] for row in report.get("rows") or []]
        for trade in random.sample(trades, min(site_report_count, len(trades))):
            self.send_request("read_settlement", "GET", f"{path}&by=site&trade={trade}", timeout=5)

    def run_script(self) -> None:
        """Saves one change of each kind that self_test.py corrupts. No two trades overlap."""
        site, power_w = self.cluster.sites[self.site_ids[0]], self.fleet_power_w // 10

        def save_change(kind: str, method: str, path: str, body: Any = None) -> Any:
            saved = self.submit_change(kind, method, path, body)
            if not saved:
                raise SetupError(f"{method} {path} with body {body} was not saved: {self.last_responses.value}")
            self.send_request("read_change", "GET", f"/v1/changes/{self.keys[-1]}", key=self.keys[-1], timeout=5)
            return saved

        def is_out_of_service() -> bool:
            _, response = self.send_request("read_site", "GET", f"/v1/sites/{site['id']}", timeout=5)
            return response.get("service") == "out_of_service"

        for percent in (20, 15):
            reserve = {"site_id": site["id"], "client_reserve_wh": site["capacity_wh"] * percent // 100}
            save_change("reserve", "POST", "/v1/client-reserves", {"reserves": [reserve]})
            time.sleep(1)
        save_change("service", "PUT", f"/v1/sites/{site['id']}/service", {"in_service": False})
        wait_until(is_out_of_service, 60, f"site {site['id']} to leave service")
        save_change("service", "PUT", f"/v1/sites/{site['id']}/service", {"in_service": True})
        stop = save_change("stop", "POST", "/v1/stops", {"scope": REGIONS[-1], "reason": "script"})
        save_change("order", "POST", "/v1/orders", {"power_w": power_w, "duration_ms": 8000})
        time.sleep(10)
        save_change("resume", "DELETE", f"/v1/stops/{stop['stop_id']}")
        start = int(time.time()) + 5
        interval = {"start": format_time(start), "end": format_time(start + 8), "power_w": power_w}
        sale = save_change("schedule", "POST", "/v1/schedules", {"reference": "sale", "intervals": [interval]})
        save_change("reduce_schedule", "PUT", f"/v1/schedules/{sale['schedule_id']}",
                    {"reference": "sale", "intervals": [{**interval, "power_w": power_w // 2}]})
        time.sleep(16)
        save_change("call", "POST", "/v1/standby-calls", {"power_w": power_w, "duration_ms": 8000, "refill_ms": 600_000})

    def inject_faults(self) -> None:
        deadline = read_clock() + self.options.seconds
        names = {"none": "", "center": CENTER_FAULTS, "all": ALL_FAULTS}.get(self.options.faults, self.options.faults)
        while read_clock() < deadline:
            time.sleep(random.uniform(8, 25))
            if names:
                name, start = random.choice(names.split(",")), read_clock()
                self.inject_fault(name)
                self.write_record(kind="fault", name=name, start=start, end=read_clock())
                if not wait_until(self.are_nodes_ready, 40):
                    self.write_record(kind="failure", detail=f"a node is not ready 40 s after {name} at {start:.1f}")
            self.check_processes()
            self.upgrade_next_host()

    def read_final_trades(self, started_at: float) -> None:
        time.sleep(max(self.last_trade_end - time.time(), 0) + 25)
        period = f"from={format_time(started_at - 600)}&to={format_time(time.time() + 600)}"
        for kind, path in (("settlement", f"/v1/settlement?{period}"), ("alarms", f"/v1/alarm-history?{period}&limit=1000"),
                           ("standby", f"/v1/standby-report?{period}")):
            self.send_request(f"final_{kind}", "GET", path, node=self.cluster.wait_for_leader(), timeout=15)


def main(create_cluster: Callable[..., Cluster]) -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("binary_directory")
    for name, default in (("seed", 1), ("seconds", 180), ("voters", 3), ("gateways", 1), ("region-size", 5)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--profile", choices=["ample", "tight"], default="ample",
                        help="ample: every target is feasible; tight: batteries last 90 s")
    parser.add_argument("--faults", default="center", help="none, center, all, or names separated by commas")
    parser.add_argument("--upgrade-to", type=os.path.abspath, help="binary directory of a rolling upgrade")
    parser.add_argument("--keep-old-voter", action="store_true", help="upgrades the last voter only after the load")
    parser.add_argument("--separate", action="store_true", help="trades only orders that do not overlap")
    parser.add_argument("--scripted", action="store_true", help="runs the fixed changes of self_test.py, without faults")
    parser.add_argument("--no-contingency", action="store_true")
    parser.add_argument("--operator", action="store_true", help="adds raises, drains, rebalances and commitments")
    parser.add_argument("--settings", action="store_true", help="changes the accounting, contingency and call duration")
    parser.add_argument("--limits", action="store_true", help="adds building loads, and import and export limits")
    parser.add_argument("--batteries", action="store_true", help="adds failures and blackouts; use no kill_sites fault")
    parser.add_argument("--stops", action="store_true", help="stops and resumes regions and sites")
    parser.add_argument("--offline", action="store_true", help="gives most schedules and calls an offline duration")
    parser.add_argument("--power-scale", type=float, default=1, help="factor of every trade's power")
    parser.add_argument("--size-sigma", type=float, help="draws lognormal ratings; 0 makes them equal")
    options = parser.parse_args()
    random.seed(options.seed)
    seconds_of_power = 90 if options.profile == "tight" else 3600

    def customize_site(site: dict[str, Any], battery: dict[str, Any]) -> None:
        power_w = random.choice([100_000, 200_000, 400_000])
        if options.size_sigma is not None:
            power_w = int(min(max(200_000 * random.lognormvariate(0, options.size_sigma), 10_000), 20_000_000))
        capacity_wh = max(int(power_w * seconds_of_power / 3600 * random.uniform(0.7, 1.5)), 1000)
        site.update(capacity_wh=capacity_wh, rated_power_w=power_w, maker_minimum_wh=capacity_wh // 20,
                    client_reserve_wh=capacity_wh // 8)
        battery.update(capacity_wh=capacity_wh, rated_power_w=power_w, initial_charge_wh=int(capacity_wh * 0.75))
        if options.limits:
            battery["load_w"] = int(power_w * random.uniform(0, 0.3))

    cluster = create_cluster(voter_count=options.voters, gateway_count=options.gateways)
    cluster.add_sites({region: (region, options.region_size) for region in REGIONS}, customize=customize_site,
                      clock_errors=lambda: {"clock_offset_ms": random.randint(-8000, 8000)})
    if options.no_contingency:
        cluster.call_leader("PATCH", "/v1/settings", {"contingency": {"mode": "none"}})
    for site in cluster.sites.values() if options.limits else []:
        limits = {name: int(site["rated_power_w"] * random.uniform(low, 1))
                  for name, low in (("import_limit_w", 0.55), ("export_limit_w", 0.15)) if random.random() < 0.5}
        if limits:
            cluster.call_leader("PATCH", "/v1/terms", {"site_ids": [site["id"]], **limits})
            site.update(limits)
    run, started_at = TradeRun(cluster, options), time.time()
    cluster.set_commitment(commitment_wh := run.capacity_wh // 5)
    run.write_record(kind="start", at=read_clock(), sites=cluster.sites, groups=cluster.groups, profile=options.profile,
                     commitment_wh=commitment_wh, wall_offset=time.time() - read_clock(), changes_settings=options.settings,
                     upgrades=bool(options.upgrade_to))
    actions = [(run.read_state, 0.6), (run.read_settlement, 1.5)]
    actions += [] if options.scripted else [(run.place_separate_order, 2)] if options.separate else [
        (run.place_order, 20), (run.submit_schedule, 15), (run.send_signals, 20), (run.place_call, 70 if run.is_tight else 35)]
    if options.operator:
        actions += [(run.start_raise, 60), (run.drain_site, 40), (run.start_rebalance, 30), (run.change_commitment, 50)]
    actions += [(run.change_settings, 20)] * options.settings + [(run.disturb_battery, 25)] * options.batteries
    actions += [(run.stop_scope, 15)] * options.stops
    workers = [threading.Thread(target=run.run_worker, args=action, daemon=True) for action in actions]
    for worker in workers:
        worker.start()
    (run.run_script if options.scripted else run.inject_faults)()
    run.stopped.set()
    for worker in workers:
        worker.join(60)
    is_finished = threading.Event()

    def read_until_finished() -> None:
        while not is_finished.wait(0.6):
            run.read_state()
            run.read_settlement()

    reader = threading.Thread(target=read_until_finished, daemon=True)
    reader.start()
    run.read_final_trades(started_at)
    is_finished.set()
    reader.join()
    run.read_final_state()
    run.read_settlement(site_report_count=1000)
    run.check_processes()
    run.file.close()
    return 0


if __name__ == "__main__":
    run_case(main)
