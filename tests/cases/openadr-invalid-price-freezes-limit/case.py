"""ADR2, ADR9: a deletion cancels an event, and an invalid event of another action does not prevent that.

An event limits the discharge to 0 W for an hour. The server also lists a price event whose start lacks a time zone.
The utility deletes the limit's event, and calls 200 kW. CONTROL=1 gives the price event a valid start.
"""

import time
from pathlib import Path

from cluster import start_cluster
from openadr import EXPORT_LIMIT, create_event, set_server_state, start_server
from verdict import WrongResultError, is_within_tolerance, run_case, wait_until

CALL_POWER_KW = 200
MAPPINGS = [
    {"payload_type": EXPORT_LIMIT, "action": "discharge_limit", "scale": 1000, "scope": "fleet"},
    {"payload_type": "DISPATCH_SETPOINT", "action": "standby_call", "scale": 1000},
    {"payload_type": "PRICE", "action": "day_ahead_price", "scale": 1000},
]


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"site-1": "north", "site-2": "south"})
        cluster.start_sites(["site-1", "site-2"])
        cluster.run_setup_command("openadr", "set", start_server(cluster, MAPPINGS))
        price = create_event("price", (time.time() // 3600 + 24) * 3600, 3600, {"PRICE": 0.1})
        price["payloadDescriptors"][0]["units"] = "KWH"
        if not is_control:
            price["intervalPeriod"]["start"] = price["intervalPeriod"]["start"].removesuffix("Z")
        set_server_state(cluster, [price, create_event("limit", time.time() - 60, 3600, {EXPORT_LIMIT: 0})])
        wait_until(lambda: bool(cluster.get_json("/v1/limits")["limits"]), 20, "the event's limit is saved")
        set_server_state(cluster, [price, create_event("call", time.time(), 600, {"DISPATCH_SETPOINT": CALL_POWER_KW})])
        time.sleep(20)
        for arguments in (("openadr", "show"), ("limits", "list"), ("alarms",)):
            cluster.run_command(*arguments)
        power_w = cluster.get_json("/v1/fleet")["power_w"]
        description = f"20 s after the deletion of the limit: expected {CALL_POWER_KW * 1000} W, actual {power_w} W"
        if not is_within_tolerance(power_w, CALL_POWER_KW * 1000):
            raise WrongResultError(description)
        return description


run_case(check_case)
