"""ADR6, ADR9: an invalid payload ends no limit, and raises an alarm.

An event limits the discharge to 40 kW beside an order of 250 kW. A modification lacks the payload's required field
`type`. CONTROL=1 omits the required field `values` instead.
"""

import time
from pathlib import Path

from cluster import start_cluster
from openadr import EXPORT_LIMIT, create_event, set_server_state, start_server
from verdict import WrongResultError, run_case, wait_until

LIMIT_KW, TOLERANCE_W = 40, 2_500


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"site-1": "north"})
        cluster.start_sites(["site-1"])
        mapping = {"payload_type": EXPORT_LIMIT, "action": "discharge_limit", "scale": 1000, "scope": "north"}
        cluster.run_setup_command("openadr", "set", start_server(cluster, [mapping]))
        event = create_event("limit", time.time() - 60, 3600, {EXPORT_LIMIT: LIMIT_KW})
        set_server_state(cluster, [event])
        wait_until(lambda: bool(cluster.get_json("/v1/limits")["limits"]), 20, "the event's limit is saved")
        cluster.run_setup_command("orders", "place", "--power", "250kW", "--for", "10m")
        del event["intervals"][0]["payloads"][0]["values" if is_control else "type"]
        set_server_state(cluster, [event])
        time.sleep(10)
        for arguments in (("openadr", "show"), ("limits", "list"), ("alarms",)):
            cluster.run_command(*arguments)
        power_w = cluster.get_json("/v1/fleet")["power_w"]
        description = f"expected at most {LIMIT_KW * 1000} W, actual {power_w} W"
        if power_w > LIMIT_KW * 1000 + TOLERANCE_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
