"""docs/openadr.md: the IMPORT_CAPACITY_LIMIT of a single site bounds its metered import.

An event limits the import of a site with a load of 100 kW to 40 kW, and is then deleted. The battery must supply 60 kW, and
then stop. CONTROL=1 sets a limit of 150 kW.
"""

import time
from pathlib import Path

from cluster import start_cluster
from openadr import IMPORT_LIMIT, create_event, set_server_state, start_server
from verdict import WrongResultError, run_case, wait_until

LOAD_W, TOLERANCE_W = 100_000, 2_500
MAPPING = {"payload_type": IMPORT_LIMIT, "action": "charge_limit", "scale": 1000, "scope": "site:site-1"}


def check_case(binary_directory: Path, is_control: bool) -> str:
    limit_w = 150_000 if is_control else 40_000
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"site-1": "north"})
        cluster.start_sites(["site-1"], load_w=LOAD_W)
        cluster.run_setup_command("openadr", "set", start_server(cluster, [MAPPING]))
        set_server_state(cluster, [create_event("limit", time.time() - 60, 3600, {IMPORT_LIMIT: limit_w / 1000})])
        wait_until(lambda: bool(cluster.get_json("/v1/limits")["limits"]), 20, "the event's limit is saved")
        time.sleep(8)
        import_w = LOAD_W - cluster.get_json("/v1/fleet")["power_w"]
        set_server_state(cluster, [])
        wait_until(lambda: not cluster.get_json("/v1/limits")["limits"], 20, "the limit is removed")
        time.sleep(8)
        power_w = cluster.get_json("/v1/fleet")["power_w"]
        description = f"expected an import of at most {limit_w} W, actual {import_w} W; {power_w} W after the deletion"
        if import_w > limit_w + TOLERANCE_W or abs(power_w) > TOLERANCE_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
