"""G2, docs/openadr.md: while an event has an invalid type for a direction, the saved steps of its limit stay.

An event limits north to 40 kW beside an order of 250 kW. It is modified: its descriptor still names the limit, and its
payload's type has a trailing space. CONTROL=1 writes that type in lower case instead.
"""

import time
from pathlib import Path

from cluster import start_cluster
from openadr import EXPORT_LIMIT, create_event, set_server_state, start_server
from verdict import WrongResultError, run_case, wait_until

LIMIT_KW, TOLERANCE_W = 40, 2_500
MAPPING = {"payload_type": EXPORT_LIMIT, "action": "discharge_limit", "scale": 1000, "scope": "north"}


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"site-1": "north"})
        cluster.start_sites(["site-1"])
        cluster.run_setup_command("openadr", "set", start_server(cluster, [MAPPING]))
        start_s = time.time() - 60
        set_server_state(cluster, [create_event("limit", start_s, 3600, {EXPORT_LIMIT: LIMIT_KW})])
        wait_until(lambda: bool(cluster.get_json("/v1/limits")["limits"]), 20, "the event's limit is saved")
        cluster.run_setup_command("orders", "place", "--power", "250kW", "--for", "10m")
        event = create_event("limit", start_s, 3600, {EXPORT_LIMIT: LIMIT_KW})
        event["intervals"][0]["payloads"][0]["type"] = EXPORT_LIMIT.lower() if is_control else f"{EXPORT_LIMIT} "
        set_server_state(cluster, [event])
        time.sleep(10)
        for arguments in (("limits", "list"), ("alarms",)):
            cluster.run_command(*arguments)
        power_w = cluster.get_json("/v1/fleet")["power_w"]
        description = f"expected at most {LIMIT_KW * 1000} W, actual {power_w} W"
        if power_w > LIMIT_KW * 1000 + TOLERANCE_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
