"""Helpers that compare OpenADR results with the true power of SunSpec test inverters."""

import json
import time
from datetime import datetime

from cluster import Cluster, JsonObject, format_time
from inverter import InverterSite

BATTERY = {"capacity_wh": 600_000, "rated_power_w": 250_000, "initial_charge_wh": 400_000, "load_w": 0}
METER = {"unit_id": 240, "positive_direction": "import", "max_delay_ms": 1000}
CALL_MAPPINGS = [
    {"payload_type": "DISPATCH_SETPOINT", "action": "standby_call", "scale": 1000},
    {"payload_type": "DELTA_USAGE", "action": "energy_report", "scale": 1000},
]


def start_inverters(cluster: Cluster, count: int, load_w: int = 0, has_meter: bool = True) -> list[InverterSite]:
    sunspec = {"meter": METER} if has_meter else None
    sites = [
        InverterSite(cluster, f"site-{index}", BATTERY | {"load_w": load_w, "serial_number": f"SN{index}"}, 60_000, sunspec=sunspec)
        for index in range(count)
    ]
    for site in sites:
        site.wait_for_timer_test()
    return sites


def create_interval_event(
    event_id: str, start_s: float, payload_type: str, intervals: list[tuple[int, float]], has_report: bool = True
) -> JsonObject:
    """intervals holds pairs of a duration in seconds and a value in kW."""
    return {
        "id": event_id, "objectType": "EVENT", "programID": "program",
        "createdDateTime": format_time(start_s - 100), "modificationDateTime": format_time(time.time()),
        "payloadDescriptors": [{"payloadType": payload_type, "units": "KW"}],
        "reportDescriptors": [{"payloadType": "DELTA_USAGE", "units": "KWH"}] if has_report else [],
        "intervalPeriod": {"start": format_time(start_s), "duration": f"PT{intervals[0][0]}S"},
        "intervals": [
            {"id": index, "intervalPeriod": {"duration": f"PT{duration_s}S"}, "payloads": [{"type": payload_type, "values": [value]}]}
            for index, (duration_s, value) in enumerate(intervals)
        ],
    }


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def compute_true_energy_wh(sites: list[InverterSite], start_s: float, end_s: float) -> float:
    total_wh = 0.0
    for site in sites:
        samples = [sample for sample in site.read_true_samples() if start_s <= sample[0] <= end_s]
        if samples:
            total_wh += samples[-1][3] - samples[0][3] - samples[-1][4] + samples[0][4]
    return total_wh


def list_report_intervals(cluster: Cluster) -> list[tuple[float, int, float, bool]]:
    """Returns tuples of start_s, duration_s, energy_wh and is_estimated."""
    reports = [json.loads(line) for line in (cluster.directory / "reports.jsonl").read_text().splitlines()]
    return [
        (
            datetime.fromisoformat(interval["intervalPeriod"]["start"].replace("Z", "+00:00")).timestamp(),
            int(interval["intervalPeriod"]["duration"][2:-1]),
            interval["payloads"][0]["values"][0] * 1000,
            len(interval["payloads"]) > 1,
        )
        for report in reports
        for interval in report["resources"][0]["intervals"]
    ]


def print_power_changes(sites: list[InverterSite], origin_s: float) -> None:
    for site in sites:
        changes, previous_w = [], 1e9
        for sample in site.read_true_samples():
            if sample[0] >= origin_s - 5 and abs(sample[1] - previous_w) > 4000:
                changes.append(f"{sample[0] - origin_s:.1f}:{sample[1] / 1000:.0f}")
                previous_w = sample[1]
        print(site.site_id, " ".join(changes))


def kill_leader(cluster: Cluster) -> int:
    status = json.loads(cluster.run_setup_command("cluster", "status", "--json"))
    leader_id = (status[0] if isinstance(status, list) else status)["leader_id"]
    cluster.kill_process(f"node-{leader_id}")
    return leader_id
