"""SITE5, INV4: a healthy inverter refills after a blackout, although its W may be up to 5 s old.

Eight nearly empty batteries each supply 60 kW in a blackout. Each inverter updates W every 4.9 s, and last did so just
before its grid returns. The returns are spread over the controllers' tick of 2 s. CONTROL=1 updates W every second.
"""

import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from verdict import WrongResultError, run_case, wait_until

SITE_COUNT = 8
BATTERY = {"capacity_wh": 600_000, "rated_power_w": 250_000, "initial_charge_wh": 46_000, "load_w": 60_000}


def check_case(binary_directory: Path, is_control: bool) -> str:
    update_interval_s = 1 if is_control else 4.9
    with start_cluster(binary_directory) as cluster:
        sites = [
            InverterSite(cluster, f"site-{index}", BATTERY, 100_000, maker_minimum_wh=30_000)
            for index in range(SITE_COUNT)
        ]
        for site in sites:
            site.wait_for_timer_test()
        for site in sites:
            site.set_device_state(is_islanded=True)
        wait_until(lambda: all(site.read_true_samples()[-1][1] > 0 for site in sites), 30, "each building is supplied")
        time.sleep(5)
        for site in sites:
            site.set_device_state(is_islanded=True, update_interval_s=update_interval_s)
            time.sleep(0.12)
            site.set_device_state(update_interval_s=update_interval_s)
            time.sleep(0.33)
        time.sleep(50)
        cluster.run_command("alarms")
        idle_site_ids = [site.site_id for site in sites if site.read_true_samples()[-1][1] >= 0]
        if idle_site_ids:
            cluster.run_command("sites", "show", idle_site_ids[0])
            raise WrongResultError(f"50 s after the grid's return, expected a refill, actual 0 W at {idle_site_ids}")
        return f"all {SITE_COUNT} sites refill"


run_case(check_case)
