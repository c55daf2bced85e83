"""G2, ADR9: a saved limit holds until a request changes it.

An event limits the discharge to 200 kW. An operator lowers `openadr-discharge` to 40 kW, which is saved without a warning.
The event does not change. CONTROL=1 gives the operator's limit another name.
"""

import time
from pathlib import Path

from cluster import start_cluster
from openadr import EXPORT_LIMIT, create_event, set_server_state, start_server
from verdict import WrongResultError, run_case, wait_until

EVENT_LIMIT_KW, OPERATOR_LIMIT_W, TOLERANCE_W = 200, 40_000, 2_500


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"site-1": "north"})
        cluster.start_sites(["site-1"])
        mapping = {"payload_type": EXPORT_LIMIT, "action": "discharge_limit", "scale": 1000, "scope": "north"}
        settings_file = start_server(cluster, [mapping])
        set_server_state(cluster, [create_event("limit", time.time() - 60, 3600, {EXPORT_LIMIT: EVENT_LIMIT_KW})])
        cluster.run_setup_command("openadr", "set", settings_file)
        wait_until(lambda: bool(cluster.get_json("/v1/limits")["limits"]), 20, "the event's limit is saved")
        cluster.run_setup_command("orders", "place", "--power", "250kW", "--for", "10m")
        name = "feeder" if is_control else "openadr-discharge"
        result = cluster.run_command("limits", "set", name, "--scope", "north", "--discharge", f"{OPERATOR_LIMIT_W}W")
        if result.exit_code == 1 or "Warning" in result.output:
            return "the operator's limit is refused, or its answer has a warning"
        time.sleep(10)
        cluster.run_command("limits", "list")
        cluster.run_command("alarms")
        power_w = cluster.get_json("/v1/fleet")["power_w"]
        description = f"expected at most {OPERATOR_LIMIT_W} W, actual {power_w} W"
        if power_w > OPERATOR_LIMIT_W + TOLERANCE_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
