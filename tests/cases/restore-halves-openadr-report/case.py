"""ADR7: an event's report has its metered energy, or is marked ESTIMATED.

An event with a fixed start calls 360 kW for 40 s. Halfway, the cluster is restored from a backup that is older than the
event. The sites send all readings again. CONTROL=1 takes the backup after the call has started.
"""

import json
import time
from pathlib import Path

from cluster import start_cluster
from openadr import create_event, set_server_state, start_server
from verdict import WrongResultError, is_within_tolerance, run_case, wait_until

POWER_KW, DURATION_S = 360, 40
MAPPINGS = [
    {"payload_type": "DISPATCH_SETPOINT", "action": "standby_call", "scale": 1000},
    {"payload_type": "DELTA_USAGE", "action": "energy_report", "scale": 1000},
]


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        paths_by_site = {f"site-{index}": f"region-{index % 3}" for index in range(6)}
        cluster.import_sites(paths_by_site)
        cluster.start_sites(list(paths_by_site))
        cluster.run_setup_command("openadr", "set", start_server(cluster, MAPPINGS))
        cluster.run_setup_command("cluster", "backup", "before.zip")
        event = create_event("call", time.time() + 4, DURATION_S, {"DISPATCH_SETPOINT": POWER_KW})
        set_server_state(cluster, [event | {"reportDescriptors": [{"payloadType": "DELTA_USAGE"}]}])
        time.sleep(10)
        cluster.run_setup_command("cluster", "backup", "during.zip")
        time.sleep(14)
        cluster.restore_backup("during.zip" if is_control else "before.zip")
        reports_path = cluster.directory / "reports.jsonl"
        wait_until(lambda: reports_path.read_text().endswith("\n"), 120, "the server has a report")
        for arguments in (("energy",), ("openadr", "show"), ("alarms",)):
            cluster.run_command(*arguments)
        intervals = json.loads(reports_path.read_text().splitlines()[0])["resources"][0]["intervals"]
        payloads = [payload for interval in intervals for payload in interval["payloads"]]
        reported_kwh = sum(payload["values"][0] for payload in payloads if payload["type"] == "DELTA_USAGE")
        is_estimated = any(payload["type"] == "DATA_QUALITY" for payload in payloads)
        expected_kwh = POWER_KW * DURATION_S / 3600
        description = f"expected about {expected_kwh} kWh, actual {reported_kwh} kWh with is_estimated={is_estimated}"
        if not is_estimated and not is_within_tolerance(reported_kwh, expected_kwh, 0.2):
            raise WrongResultError(description)
        return description


run_case(check_case)
