"""E7, CORE2: a floor that is accepted becomes active once its site has charged.

A SunSpec site with default settings gets a temporary raise to 98% of its capacity. CONTROL=1 raises it to 97%.
"""

import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from lab import BATTERY, compute_true_energy_wh
from verdict import WrongResultError, run_case, wait_until


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        site = InverterSite(cluster, "site-1", BATTERY | {"initial_charge_wh": 591_500}, 60_000)
        site.wait_for_timer_test()
        time.sleep(4)
        if cluster.run_command("reserve", "raise", "97%" if is_control else "98%", "--ready-by", "+60s", "--until", "+2h").exit_code:
            return "the raise is refused"
        time.sleep(60)
        wait_until(lambda: abs(compute_true_energy_wh([site], time.time() - 20, time.time())) < 2, 90, "the site rests")
        cluster.run_command("reserve", "list-raises")
        cluster.run_command("alarms")
        state = cluster.get_json("/v1/sites/site-1")["reserve_state"]
        description = f"expected the reserve state enforced, actual {state}, at rest with {site.read_true_samples()[-1][2]} Wh"
        if state != "enforced":
            raise WrongResultError(description)
        return description


run_case(check_case)
