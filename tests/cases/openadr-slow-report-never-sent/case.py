"""ADR7: an event that asks for a report gets one.

poll_seconds is 65, and the server answers each request for /reports after 3 s. CONTROL=1 makes it answer at once.
"""

import json
import time
from pathlib import Path

from cluster import start_cluster
from openadr import create_event, set_server_state, start_server
from verdict import SetupError, WrongResultError, run_case

POLL_INTERVAL_S, REPORT_DELAY_S, POLL_COUNT = 65, 3, 3
MAPPINGS = [
    {"payload_type": "DISPATCH_SETPOINT", "action": "standby_call", "scale": 1000},
    {"payload_type": "DELTA_USAGE", "action": "energy_report", "scale": 1000},
]


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        paths_by_site = {f"site-{index}": f"region-{index}" for index in range(3)}
        cluster.import_sites(paths_by_site)
        cluster.start_sites(list(paths_by_site))
        settings_name = start_server(cluster, MAPPINGS)
        settings = json.loads((cluster.directory / settings_name).read_text()) | {"poll_seconds": POLL_INTERVAL_S}
        event = create_event("call", time.time() + 5, 10, {"DISPATCH_SETPOINT": 300})
        event["reportDescriptors"] = [{"payloadType": "DELTA_USAGE"}]
        set_server_state(cluster, [event], report_delay_s=0 if is_control else REPORT_DELAY_S)
        cluster.run_setup_command("openadr", "set", cluster.write_file(settings_name, json.dumps(settings)))
        started_at = time.monotonic()
        while time.monotonic() - started_at < POLL_COUNT * POLL_INTERVAL_S + 15:
            if (cluster.directory / "reports.jsonl").read_text():
                return f"the server has the report after {time.monotonic() - started_at:.0f} s"
            time.sleep(1)
        for arguments in (("openadr", "show"), ("alarms",)):
            cluster.run_command(*arguments)
        lookup_count = (cluster.directory / "requests.log").read_text().split().count("/reports")
        if lookup_count < 3:
            raise SetupError(f"expected at least 3 requests for /reports, actual {lookup_count}")
        raise WrongResultError(f"the server has answered {lookup_count} lookups of /reports, and has received no report")


run_case(check_case)
