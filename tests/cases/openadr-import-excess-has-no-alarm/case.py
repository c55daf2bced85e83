"""docs/openadr.md, BUGS.md rule 1: the IMPORT_CAPACITY_LIMIT of a single site bounds its metered import.

A site with a load of 100 kW gets an import limit of 40 kW and an export limit of 10 kW. A discharge of 60 kW would keep
both. TRIGGER=floor omits the export limit, and lets the battery reach its floor. CONTROL=1 omits both triggers.
"""

import os
import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from lab import BATTERY, METER
from openadr import EXPORT_LIMIT, IMPORT_LIMIT, create_event, set_server_state, start_server
from verdict import WrongResultError, run_case

LOAD_W, IMPORT_LIMIT_W = 100_000, 40_000
MAPPINGS = [
    {"payload_type": payload_type, "action": action, "scale": 1000, "scope": "site:site-1"}
    for payload_type, action in ((IMPORT_LIMIT, "charge_limit"), (EXPORT_LIMIT, "discharge_limit"))
]


def check_case(binary_directory: Path, is_control: bool) -> str:
    trigger = "" if is_control else os.environ.get("TRIGGER", "export")
    battery = BATTERY | {"load_w": LOAD_W, "initial_charge_wh": 80_400 if trigger == "floor" else 400_000}
    with start_cluster(binary_directory) as cluster:
        site = InverterSite(cluster, "site-1", battery, 60_000, sunspec={"meter": METER})
        site.wait_for_timer_test()
        cluster.run_setup_command("openadr", "set", start_server(cluster, MAPPINGS))
        values_kw = {IMPORT_LIMIT: IMPORT_LIMIT_W / 1000} | ({EXPORT_LIMIT: 10} if trigger == "export" else {})
        set_server_state(cluster, [create_event("limit", time.time() - 60, 3600, values_kw)])
        time.sleep(45)
        cluster.run_command("limits", "list")
        has_alarm = "No active alarms" not in cluster.run_command("alarms").output
        import_w = LOAD_W - site.read_true_samples()[-1][1]
        description = f"expected an import of at most {IMPORT_LIMIT_W} W or an alarm, actual {import_w:.0f} W, {has_alarm=}"
        if import_w > IMPORT_LIMIT_W + 5_000 and not has_alarm:
            raise WrongResultError(description)
        return description


run_case(check_case)
