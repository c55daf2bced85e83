"""Runs two sites in each of north/a, north/b and north/c, places trades, and reads the batteries' true power."""

import json
import time
from collections.abc import Mapping
from typing import Any

from cluster import API_PORTS, Cluster, JsonObject, format_time
from verdict import SetupError, wait_until

SITE_IDS = [f"{group}-{index}" for group in "abc" for index in range(2)]
DEFAULT_CHARGE_WH = 360_000
# The history's times are those of CLOCK_BOOTTIME.
WALL_OFFSET_S = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)


def save_change(cluster: Cluster, method: str, path: str, body: JsonObject) -> Any:
    status, response = cluster.send_request(method, path, body)
    if status != 200:
        raise SetupError(f"{method} {path} has the status {status}: {response}")
    return response


def start_grouped_fleet(cluster: Cluster, charges_wh: Mapping[str, int] | None = None) -> None:
    """Each site has 600 kWh, 250 kW and no floor. charges_wh replaces DEFAULT_CHARGE_WH, by site ID."""
    size = {"capacity_wh": 600_000, "rated_power_w": 250_000}
    floors = {"maker_minimum_wh": 0, "client_reserve_wh": 0}
    specs = [{"id": site_id, "region": "north", "group": site_id[0], **size, **floors} for site_id in SITE_IDS]
    save_change(cluster, "POST", "/v1/sites", {"sites": specs})
    cluster.run_setup_command("sites", "create-tokens", *SITE_IDS, "--output", "sites.tokens")
    sites = [
        {
            "id": site_id,
            "certificate_file": f"{site_id}.pem",
            "key_file": f"{site_id}.key",
            "data_directory": f"{site_id}.data",
            "battery": {**size, "initial_charge_wh": (charges_wh or {}).get(site_id, DEFAULT_CHARGE_WH)},
        }
        for site_id in SITE_IDS
    ]
    config = {
        "version": 1,
        "nodes": [f"{cluster.host}:{port + 1}" for port in API_PORTS],
        "ca_file": "cluster/ca.pem",
        "battery_state_file": "sites.bin",
        "history_file": "history.jsonl",
        "sites": sites,
    }
    cluster.write_file("sites.json", json.dumps(config))
    result = cluster.run_binary("zephra-site", "--config", "sites.json", "--enroll", "sites.tokens")
    if result.exit_code != 0:
        raise SetupError(f"the enrollment exited with {result.exit_code}: {result.output}")
    cluster.start_binary("sites", "zephra-site", "--config", "sites.json")
    wait_until(lambda: cluster.list_live_site_ids() >= set(SITE_IDS), 60, "every site has a live lease")
    time.sleep(3)  # Admission needs a status of each site.


def set_limit(cluster: Cluster, scope: str, **powers_w: int) -> None:
    save_change(cluster, "PUT", f"/v1/limits/{scope.replace('/', '-')}", {"scope": scope, **powers_w})


def place_order(cluster: Cluster, scope: str, power_w: int, start: float, end: float) -> None:
    body = {"region": scope, "power_w": power_w, "start": format_time(start), "duration_ms": int((end - start) * 1000)}
    save_change(cluster, "POST", "/v1/orders", body)


def submit_sale(cluster: Cluster, scope: str, power_w: int, start: float, end: float) -> None:
    interval = {"start": format_time(start), "end": format_time(end), "power_w": power_w}
    save_change(cluster, "POST", "/v1/schedules", {"region": scope, "reference": "sale", "intervals": [interval]})


def submit_award(cluster: Cluster, scope: str, start: float, end: float, duration_s: int, **powers_w: int) -> None:
    """Submits the award named "reserve"."""
    interval = {"start": format_time(start), "end": format_time(end), **powers_w}
    body = {"scope": scope, "name": "reserve", "duration_ms": duration_s * 1000, "intervals": [interval]}
    save_change(cluster, "POST", "/v1/awards", body)


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(unix_seconds - time.time(), 0))


def measure_mean_power_w(cluster: Cluster, groups: str, start: float, end: float) -> int:
    """Waits until end, and returns the true power of the groups whose letters are in groups."""
    sleep_until(end + 3)
    lines = (cluster.directory / "history.jsonl").read_text(errors="replace").split("\n")[:-1]
    records = sorted((json.loads(line) for line in lines if '"battery"' in line), key=lambda record: record["t"])
    energy_ws = 0.0
    for site_id in (site_id for site_id in SITE_IDS if site_id[0] in groups):
        own_records = [record for record in records if record.get("site") == site_id and "battery" in record]
        for record, following in zip(own_records, [*own_records[1:], {"t": float("inf")}]):
            span_start = max(record["t"] / 1e9 + WALL_OFFSET_S, start)
            span_end = min(min(following["t"], record["battery"].get("until", 0)) / 1e9 + WALL_OFFSET_S, end)
            energy_ws += record["battery"].get("w", 0) * max(span_end - span_start, 0)
    return round(energy_ws / (end - start))


def get_settlement_row(cluster: Cluster, trade: str, start: float) -> JsonObject:
    path = f"/v1/settlement?from={format_time(start - 900)}&to={format_time(start + 900)}&trade={trade}"
    return cluster.get_json(path)["rows"][0]
