"""docs/power-limits.md: an allowance follows the power that its site would run without the limit.

Four SunSpec sites are under a limit of 200 kW. Three of them discharge until they stop above their floors, and the fourth
has 400 kWh and 250 kW. A call of 180 kW must then get its power. TRIGGER=order and TRIGGER=sale replace the call.
TRIGGER=meter replaces the drain by a lost building meter beside an export limit. CONTROL=1 omits the limit.
"""

import os
import time
from pathlib import Path

from cluster import format_time, start_cluster
from inverter import InverterSite
from lab import BATTERY, METER, compute_true_energy_wh, print_power_changes
from verdict import WrongResultError, run_case, wait_until

POWER_W, MEASUREMENT_S = 180_000, 20


def check_case(binary_directory: Path, is_control: bool) -> str:
    trigger = os.environ.get("TRIGGER", "call")
    low_charge_wh = 400_000 if trigger == "meter" else int(os.environ.get("CHARGE_WH", 81_500))
    with start_cluster(binary_directory) as cluster:
        sites = [
            InverterSite(
                cluster, f"site-{index}", BATTERY | {"serial_number": f"SN{index}", "initial_charge_wh": charge_wh},
                60_000, sunspec={"meter": METER},
            )
            for index, charge_wh in enumerate([400_000] + [low_charge_wh] * 3)
        ]
        for site in sites:
            site.wait_for_timer_test()
        origin_s = time.time()
        time.sleep(4)
        if trigger == "meter":
            for site in sites[1:]:
                cluster.run_setup_command("terms", "set", site.site_id, "--export-limit", "250kW")
                site.set_device_state(is_meter_off=True)
            time.sleep(15)
        else:
            cluster.run_setup_command("orders", "place", "--power", "1MW")
            time.sleep(8)
            wait_until(lambda: abs(compute_true_energy_wh(sites[1:], time.time() - 5, time.time())) < 2, 150, "three sites rest")
            cluster.run_setup_command("orders", "cancel", "1")
        print("charges in Wh:", [site.read_true_samples()[-1][2] for site in sites])
        if not is_control:
            cluster.run_setup_command("limits", "set", "feeder", "--scope", "fleet", "--discharge", "200kW")
        time.sleep(8)
        if trigger == "order":
            cluster.run_command("orders", "place", "--power", f"{POWER_W}W", "--for", "10m")
        elif trigger == "sale":
            rows = f"start,end,W\n{format_time(int(time.time()) + 3)},{format_time(int(time.time()) + 60)},{POWER_W}\n"
            if cluster.run_command("schedules", "submit", cluster.write_file("sale.csv", rows), "--reference", "sale").exit_code:
                return "the sale is refused"
        else:
            cluster.run_command("standby-calls", "place", "--power", f"{POWER_W}W", "--for", "10m", "--reference", "call")
        time.sleep(20 + MEASUREMENT_S)
        power_w = compute_true_energy_wh(sites, time.time() - MEASUREMENT_S, time.time()) * 3600 / MEASUREMENT_S
        print_power_changes(sites, origin_s)
        cluster.run_command("alarms")
        description = f"expected {POWER_W} W, actual {power_w:.0f} W from 20 to 40 s after the request"
        if power_w < 0.9 * POWER_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
