"""D4, TRD11: an accepted schedule is delivered.

Two SunSpec sites with default settings have 21.5 kWh above their floors. A trader sells 450 kW for 60 s.
TRIGGER=purchase buys that power with 7.5 kWh of room at each site. CONTROL=1 gives each site 400 kWh.
"""

import os
import time
from pathlib import Path

from cluster import format_time, start_cluster
from inverter import InverterSite
from lab import BATTERY, compute_true_energy_wh, print_power_changes, sleep_until
from verdict import WrongResultError, is_within_tolerance, run_case

DURATION_S = 60


def check_case(binary_directory: Path, is_control: bool) -> str:
    power_kw, charge_wh = (-450, 592_500) if os.environ.get("TRIGGER") == "purchase" else (450, 81_500)
    battery = BATTERY | {"initial_charge_wh": 400_000 if is_control else charge_wh}
    with start_cluster(binary_directory) as cluster:
        sites = [InverterSite(cluster, f"site-{index}", battery | {"serial_number": f"SN{index}"}, 60_000) for index in range(2)]
        for site in sites:
            site.wait_for_timer_test()
        time.sleep(5)
        start_s = int(time.time()) + 4
        rows = f"start,end,kW\n{format_time(start_s)},{format_time(start_s + DURATION_S)},{power_kw}\n"
        if cluster.run_command("schedules", "submit", cluster.write_file("sale.csv", rows), "--reference", "sale").exit_code:
            return "the schedule is refused"
        sleep_until(start_s + DURATION_S + 1)
        cluster.run_command("alarms")
        print_power_changes(sites, start_s)
        expected_wh, true_wh = power_kw * DURATION_S / 3.6, compute_true_energy_wh(sites, start_s, start_s + DURATION_S)
        description = f"expected {expected_wh:.0f} Wh, actual {true_wh:.0f} Wh"
        if not is_within_tolerance(true_wh, expected_wh, 0.05):
            raise WrongResultError(description)
        return description


run_case(check_case)
