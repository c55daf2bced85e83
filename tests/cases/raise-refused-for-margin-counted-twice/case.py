"""E7, docs/operations.md: a raise is refused only if it leaves too little capacity for the commitment.

The site in south can hold 494 kWh of reserve, and holds the whole commitment of 470 kWh. A storm raise of the four sites
in north to 100% must be accepted. CONTROL=1 commits 420 kWh.
"""

import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from lab import BATTERY
from verdict import WrongResultError, run_case


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        sites = [InverterSite(cluster, "south-1", BATTERY | {"initial_charge_wh": 590_000}, 60_000, region="south")]
        for site in sites:
            site.wait_for_timer_test()
        cluster.run_setup_command("settings", "set", "--contingency", "none", "--churn-margin", "0")
        cluster.run_setup_command("commitment", "set", "420kWh" if is_control else "470kWh")
        time.sleep(10)
        cluster.run_command("status")
        sites += [InverterSite(cluster, f"north-{index}", BATTERY, 60_000) for index in range(4)]
        for site in sites:
            site.wait_for_timer_test()
        time.sleep(5)
        result = cluster.run_command("reserve", "raise", "100%", "--region", "north", "--ready-by", "+2h", "--until", "+6h")
        if result.exit_code:
            raise WrongResultError(f"expected an accepted raise, actual: {result.output}")
        return "the raise is accepted"


run_case(check_case)
