"""docs/openadr.md: the IMPORT_CAPACITY_LIMIT of one site is its import limit, which needs a building meter.

A SunSpec site has no grid meter and a load of 100 kW. The utility limits its import to 40 kW. The center must refuse
the mapping, warn or raise an alarm, or else bound the import. CONTROL=1 gives the site a meter.
"""

import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from openadr import IMPORT_LIMIT, create_event, set_server_state, start_server
from verdict import WrongResultError, run_case, wait_until

LOAD_W, LIMIT_W = 100_000, 40_000
MAPPING = {"payload_type": IMPORT_LIMIT, "action": "charge_limit", "scale": 1000, "scope": "site:site-1"}
BATTERY = {"capacity_wh": 600_000, "rated_power_w": 250_000, "initial_charge_wh": 400_000, "load_w": LOAD_W}


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        sunspec = {"meter": {"unit_id": 240, "positive_direction": "import"}} if is_control else None
        site = InverterSite(cluster, "site-1", BATTERY, 60_000, sunspec=sunspec)
        site.wait_for_timer_test()
        result = cluster.run_command("openadr", "set", start_server(cluster, [MAPPING]))
        if result.exit_code != 0:
            return "the mapping is refused"
        set_server_state(cluster, [create_event("limit", time.time() - 60, 3600, {IMPORT_LIMIT: LIMIT_W / 1000})])
        wait_until(lambda: bool(cluster.get_json("/v1/limits")["limits"]), 20, "the event's limit is saved")
        time.sleep(35)
        import_w = LOAD_W - site.read_true_samples()[-1][1]
        cluster.run_command("limits", "list")
        notices = result.output + cluster.run_command("alarms").output
        is_told = "not counted" in notices or "meter" in notices
        description = f"expected an import of at most {LIMIT_W} W or a notice, actual {import_w} W, notice: {is_told}"
        if import_w > LIMIT_W + 2500 and not is_told:
            raise WrongResultError(description)
        return description


run_case(check_case)
