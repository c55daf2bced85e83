"""D3, D4: an order must be tracked while an inverter whose SoC has steps of 1% runs its last step toward the rest level.

A raised reserve makes site-1 recharge under an order of 50 kW. Its reading is then DISTANCE_WH (default 100) below its rest
level. CONTROL=1 makes that distance 3,000 Wh. TRIGGER=discharge puts the reading that far above it, under an order of 570 kW.
"""

import os
import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from lab import BATTERY, print_power_changes
from verdict import WrongResultError, run_case

GUARD_BAND_WH = 150 + 12_000 + 618


def check_case(binary_directory: Path, is_control: bool) -> str:
    distance_wh = 3000 if is_control else int(os.environ.get("DISTANCE_WH", 100))
    is_recharge = os.environ.get("TRIGGER") != "discharge"
    power_w = int(os.environ.get("POWER_W", 50_000 if is_recharge else 570_000))
    coarse = BATTERY | {"initial_charge_wh": 95_900, "percent_scale_factor": 0}
    if not is_recharge:
        coarse["initial_charge_wh"] = 96_700
    with start_cluster(binary_directory) as cluster:
        reserve_wh = 90_000 - 2 * GUARD_BAND_WH - distance_wh
        sites = [InverterSite(cluster, "site-1", coarse, reserve_wh), InverterSite(cluster, "site-2", BATTERY | {"rated_power_w": 320_000}, 60_000)]
        for site in sites:
            site.wait_for_timer_test()
        time.sleep(3)
        origin_s = time.time()
        cluster.run_setup_command("orders", "place", "--power", f"{power_w}W")
        if is_recharge:
            cluster.run_setup_command("reserve", "set", "site-1", f"{108_000 - 2 * GUARD_BAND_WH + distance_wh}Wh")
            time.sleep(3)
            sites[0].set_device_state(charge_wh=107_900)
        time.sleep(50)
        print_power_changes(sites, origin_s)
        cluster.run_command("alarms")
        cluster.run_command("orders", "list")
        cluster.run_command("sites", "show", "site-1")
        series = [{int(s[0] * 10): s[1] for s in site.read_true_samples() if s[0] > origin_s + 15} for site in sites]
        totals = [power + series[1][key] for key, power in series[0].items() if key in series[1]]
        off_fraction = sum(abs(total - power_w) > 0.05 * power_w for total in totals) / len(totals)
        description = (f"expected {power_w} W, actual {min(totals):.0f} to {max(totals):.0f} W, mean {sum(totals) / len(totals):.0f} W, "
                       f"over 5% off for {off_fraction:.0%} of the time")
        if off_fraction > 0.2:
            raise WrongResultError(description)
        return description


run_case(check_case)
