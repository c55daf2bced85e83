"""E7, CORE7: a commitment that the fleet can hold becomes enforced.

One SunSpec site is full, and the other has 500 kWh of room. The commitment needs all of the first site's charge, and the
contingency and the churn margin are 0. CONTROL=1 gives the first site 580 kWh, and lowers the commitment by the difference.
"""

import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from lab import BATTERY, print_power_changes
from verdict import WrongResultError, run_case


def check_case(binary_directory: Path, is_control: bool) -> str:
    charge_wh, commitment = (580_000, "521kWh") if is_control else (593_500, "534kWh")
    with start_cluster(binary_directory) as cluster:
        sites = [
            InverterSite(cluster, region, BATTERY | {"serial_number": region, "initial_charge_wh": initial_wh}, 60_000, region=region)
            for region, initial_wh in (("north", charge_wh), ("south", 100_000))
        ]
        for site in sites:
            site.wait_for_timer_test()
        time.sleep(4)
        start_s = time.time()
        cluster.run_setup_command("settings", "set", "--contingency", "none", "--churn-margin", "0")
        cluster.run_setup_command("commitment", "set", commitment)
        time.sleep(300)  # The second site needs about 240 s at rated power for its share.
        print_power_changes(sites, start_s)
        cluster.run_command("sites", "list")
        cluster.run_command("alarms")
        if "kWh, pending" in cluster.run_command("status").output:
            raise WrongResultError(f"expected the commitment of {commitment} to be enforced after 300 s, actual pending")
        return "the commitment is enforced"


run_case(check_case)
