"""S4, P1: a blackout never takes the maker's minimum, which only SoCRsvMin keeps at a SunSpec inverter.

A battery charges from below the maker's minimum to above it, under a limit. Its controller is killed, and the grid
fails. CONTROL=1 omits the limit.
"""

import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from verdict import WrongResultError, run_case, wait_until

MAKER_MINIMUM_WH = 30_000
BATTERY = {"capacity_wh": 600_000, "rated_power_w": 250_000, "initial_charge_wh": 28_500, "load_w": 200_000}


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"other": "north"})
        cluster.start_sites(["other"])
        if not is_control:
            cluster.run_setup_command("limits", "set", "feeder", "--scope", "north", "--charge", "300kW")
        site = InverterSite(cluster, "site-1", BATTERY, 300_000, maker_minimum_wh=MAKER_MINIMUM_WH)
        site.wait_for_timer_test()
        wait_until(lambda: site.read_true_samples()[-1][2] > MAKER_MINIMUM_WH + 300, 90, "site-1 passes its minimum")
        cluster.kill_process("site-1")
        site.set_device_state(is_islanded=True)
        print("charge: {2} Wh; SoCRsvMin: {5}%".format(*site.read_true_samples()[-1]))
        time.sleep(30)
        charge_wh = site.read_true_samples()[-1][2]
        description = f"expected a charge of at least {MAKER_MINIMUM_WH} Wh, actual {charge_wh} Wh"
        if charge_wh < MAKER_MINIMUM_WH:
            raise WrongResultError(description)
        return description


run_case(check_case)
