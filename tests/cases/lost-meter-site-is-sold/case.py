"""D4, TRD11: an accepted schedule is delivered. docs/inverters.md: with an export limit and a lost meter, a site does not discharge.

One of two sites of 250 kW has an export limit, and has raised meter_lost. A trader then sells 400 kW. TRIGGER=purchase uses
an import limit and buys. TRIGGER=limit orders 250 kW under a limit of 200 kW. CONTROL=1 keeps the meter.
"""

import os
import time
from pathlib import Path

from cluster import format_time, start_cluster
from inverter import InverterSite
from lab import BATTERY, METER, compute_true_energy_wh
from verdict import WrongResultError, is_within_tolerance, run_case, wait_until


def check_case(binary_directory: Path, is_control: bool) -> str:
    trigger = os.environ.get("TRIGGER", "sale")
    expected_w = {"sale": 400_000, "purchase": -400_000, "limit": 200_000}[trigger]
    with start_cluster(binary_directory) as cluster:
        sites = [
            InverterSite(cluster, f"site-{index}", BATTERY | {"serial_number": f"SN{index}"}, 60_000, sunspec={"meter": METER})
            for index in range(2)
        ]
        for site in sites:
            site.wait_for_timer_test()
        cluster.run_setup_command("terms", "set", "site-1", "--import-limit" if expected_w < 0 else "--export-limit", "400kW")
        if not is_control:
            sites[1].set_device_state(is_meter_off=True)
            wait_until(lambda: "meter_lost" in cluster.run_setup_command("alarms"), 40, "meter_lost is raised")
        time.sleep(10)
        start_s = int(time.time()) + 4
        if trigger == "limit":
            cluster.run_setup_command("limits", "set", "feeder", "--scope", "fleet", "--discharge", "200kW")
            cluster.run_command("orders", "place", "--power", "250kW")
        else:
            rows = f"start,end,W\n{format_time(start_s)},{format_time(start_s + 600)},{expected_w}\n"
            if cluster.run_command("schedules", "submit", cluster.write_file("sale.csv", rows), "--reference", "sale").exit_code:
                return "the schedule is refused"
        time.sleep(40)
        power_w = compute_true_energy_wh(sites, time.time() - 20, time.time()) * 3600 / 20
        description = f"expected {expected_w} W, actual {power_w:.0f} W"
        if not is_within_tolerance(power_w, expected_w):
            raise WrongResultError(description)
        return description


run_case(check_case)
