"""Runs SITES_PER_GROUP sites in each of four groups, in one process for each. A group has 500 kW and 1200 kWh."""

import json
import os
import time
from collections.abc import Iterable
from typing import Any

from cluster import API_PORTS, Cluster
from grouped_fleet import WALL_OFFSET_S, save_change
from verdict import wait_until

SITES_PER_GROUP = int(os.environ.get("SITES_PER_GROUP", 2))
GROUPS = {"a": "north", "b": "north", "c": "north", "d": "south"}

# Each span has its start and end in Unix seconds, and its power in watts.
SpansByGroup = dict[str, list[tuple[float, float, int]]]


def start_fleet(cluster: Cluster, charge_fraction: float = 0.6) -> None:
    size = {"capacity_wh": 1_200_000 // SITES_PER_GROUP, "rated_power_w": 500_000 // SITES_PER_GROUP}
    floors = {"maker_minimum_wh": 0, "client_reserve_wh": 0}
    battery = {**size, "initial_charge_wh": int(size["capacity_wh"] * charge_fraction)}
    site_ids = {group: [f"{group}-{index}" for index in range(SITES_PER_GROUP)] for group in GROUPS}
    definitions = [
        {"id": site_id, "region": region, "group": group, **size, **floors}
        for group, region in GROUPS.items()
        for site_id in site_ids[group]
    ]
    save_change(cluster, "POST", "/v1/sites", {"sites": definitions})
    for group in GROUPS:
        cluster.run_setup_command("sites", "create-tokens", *site_ids[group], "--output", f"{group}.tokens")
        configuration = {
            "version": 1,
            "nodes": [f"{cluster.host}:{port + 1}" for port in API_PORTS],
            "ca_file": "cluster/ca.pem",
            "battery_state_file": f"{group}.bin",
            "history_file": f"{group}.jsonl",
            "sites": [
                {
                    "id": site_id,
                    "certificate_file": f"{site_id}.pem",
                    "key_file": f"{site_id}.key",
                    "data_directory": f"{site_id}.data",
                    "battery": battery,
                }
                for site_id in site_ids[group]
            ],
        }
        cluster.write_file(f"{group}.json", json.dumps(configuration))
        enrollment = cluster.run_binary("zephra-site", "--config", f"{group}.json", "--enroll", f"{group}.tokens")
        assert enrollment.exit_code == 0, f"the enrollment of group {group} failed"
        cluster.start_binary(group, "zephra-site", "--config", f"{group}.json")
    site_count = len(GROUPS) * SITES_PER_GROUP
    wait_until(lambda: len(cluster.list_live_site_ids()) == site_count, 90, "every site has a live lease")
    time.sleep(3)


def read_spans(cluster: Cluster) -> SpansByGroup:
    spans: SpansByGroup = {group: [] for group in GROUPS}
    for group in GROUPS:
        records_by_site: dict[str, list[dict[str, Any]]] = {}
        for line in (cluster.directory / f"{group}.jsonl").read_text(errors="replace").split("\n")[:-1]:
            try:
                record = json.loads(line)
            except ValueError:  # A killed process can leave part of a line.
                continue
            if "battery" in record:
                records_by_site.setdefault(record["site"], []).append(record)
        for records in records_by_site.values():
            records.sort(key=lambda record: record["t"])
            for record, successor in zip(records, [*records[1:], {"t": float("inf")}]):
                if power_w := record["battery"].get("w"):
                    end_ns = min(successor["t"], record["battery"].get("until", 0))
                    spans[group].append((record["t"] / 1e9 + WALL_OFFSET_S, end_ns / 1e9 + WALL_OFFSET_S, power_w))
    return spans


def get_mean_kw(spans: SpansByGroup, groups: Iterable[str], start: float, end: float) -> int:
    energy_ws = sum(
        power_w * max(min(span_end, end) - max(span_start, start), 0)
        for group in groups
        for span_start, span_end, power_w in spans[group]
    )
    return round(energy_ws / (end - start) / 1000)
