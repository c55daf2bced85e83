"""D3, D4: after a recharge at rated power, an inverter with a start delay must follow orders again.

Six sites start DELAY_S (default 1.5) after a command, as their start_delay_ms states. Their SoC has steps of 0.01%. They
recharge for a reserve, and then get an order. CONTROL=1 omits the delay.
"""

import os
import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from lab import BATTERY, compute_true_energy_wh, print_power_changes
from verdict import WrongResultError, run_case


def check_case(binary_directory: Path, is_control: bool) -> str:
    delay_s = 0 if is_control else float(os.environ.get("DELAY_S", 1.5))
    battery = BATTERY | {"start_delay_s": delay_s, "percent_scale_factor": int(os.environ.get("FACTOR", -2))}
    with start_cluster(binary_directory) as cluster:
        sites = [
            InverterSite(cluster, f"site-{index}", battery | {"initial_charge_wh": 100_000 + 23 * index}, 60_000,
                         sunspec={"start_delay_ms": int(delay_s * 1000)})
            for index in range(6)
        ]
        for site in sites:
            site.wait_for_timer_test()
        time.sleep(3)
        origin_s = time.time()
        for index, site in enumerate(sites):
            cluster.run_setup_command("reserve", "set", site.site_id, f"{94_000 + int(os.environ.get('SPREAD_WH', 0)) * index}Wh")
        time.sleep(150)
        cluster.run_setup_command("orders", "place", "--power=-100kW")
        time.sleep(50)
        print_power_changes(sites, origin_s)
        for arguments in (("alarms",), ("orders", "list"), ("sites", "list")):
            cluster.run_command(*arguments)
        power_w = compute_true_energy_wh(sites, time.time() - 30, time.time()) * 120
        description = f"expected -100000 W, actual {power_w:.0f} W from 20 to 50 s after the order"
        if abs(power_w + 100_000) > 10_000:
            raise WrongResultError(description)
        return description


run_case(check_case)
