"""E7: a commitment that fits beside an open raise must be accepted. CONTROL=1 sets the commitment before the raise."""

import os
import time
from pathlib import Path

from cluster import format_time, start_cluster
from inverter import InverterSite
from lab import BATTERY, compute_true_energy_wh, print_power_changes, sleep_until
from verdict import SetupError, WrongResultError, run_case


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        sites = [InverterSite(cluster, "south-1", BATTERY | {"initial_charge_wh": 590_000}, 60_000, region="south")]
        sites += [InverterSite(cluster, f"north-{index}", BATTERY, 60_000) for index in range(4)]
        for site in sites:
            site.wait_for_timer_test()
        time.sleep(4)
        cluster.run_setup_command("settings", "set", "--contingency", "none", "--churn-margin", "0")
        commands = [("reserve", "raise", "100%", "--region", "north", "--ready-by", os.environ.get("READY", "+8h"), "--until", "+12h"),
                    ("commitment", "set", "470kWh")]
        for command in reversed(commands) if is_control else commands:
            result = cluster.run_command(*command)
            time.sleep(4)
            if result.exit_code:
                raise WrongResultError(f"expected acceptance, actual: {result.output}")
        cluster.run_command("commitment", "set", "471kWh")
        cluster.run_command("reserve", "set", "south-1", "61kWh")
        cluster.run_command("reserve", "set", "south-1", "100kWh")
        cluster.run_command("status")
        return "both changes are accepted"


run_case(check_case)
