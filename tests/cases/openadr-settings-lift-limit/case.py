"""G2, ADR9: a request frees a site from a limit only if it states that intent, or at least its answer says so.

An event limits the discharge of north to 40 kW beside an order of 250 kW. An operator saves the settings again, without
the limit's mapping. CONTROL=1 keeps that mapping.
"""

import json
import time
from pathlib import Path

from cluster import start_cluster
from openadr import EXPORT_LIMIT, create_event, set_server_state, start_server
from verdict import WrongResultError, run_case, wait_until

LIMIT_KW, TOLERANCE_W = 40, 2_500
LIMIT_MAPPING = {"payload_type": EXPORT_LIMIT, "action": "discharge_limit", "scale": 1000, "scope": "north"}
PRICE_MAPPING = {"payload_type": "PRICE", "action": "day_ahead_price", "scale": 1000}


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"site-1": "north"})
        cluster.start_sites(["site-1"])
        settings_name = start_server(cluster, [LIMIT_MAPPING])
        cluster.run_setup_command("openadr", "set", settings_name)
        set_server_state(cluster, [create_event("limit", time.time() - 60, 3600, {EXPORT_LIMIT: LIMIT_KW})])
        wait_until(lambda: bool(cluster.get_json("/v1/limits")["limits"]), 20, "the event's limit is saved")
        cluster.run_setup_command("orders", "place", "--power", "250kW", "--for", "10m")
        settings = json.loads((cluster.directory / settings_name).read_text())
        settings["mappings"] = [PRICE_MAPPING, LIMIT_MAPPING] if is_control else [PRICE_MAPPING]
        result = cluster.run_command("openadr", "set", cluster.write_file(settings_name, json.dumps(settings)))
        if "limit" in result.output:
            return "the refusal or a warning names the limit"
        time.sleep(10)
        for arguments in (("limits", "list"), ("alarms",)):
            cluster.run_command(*arguments)
        power_w = cluster.get_json("/v1/fleet")["power_w"]
        description = f"expected at most {LIMIT_KW * 1000} W, actual {power_w} W"
        if power_w > LIMIT_KW * 1000 + TOLERANCE_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
