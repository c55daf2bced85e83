"""D4: an accepted sale is delivered. MODE is coarse, sag, noise or dip. CONTROL=1 has an exact SoC."""

import os
import time
from pathlib import Path

from cluster import format_time, start_cluster
from inverter import InverterSite
from lab import BATTERY, compute_true_energy_wh, print_power_changes, sleep_until
from verdict import SetupError, WrongResultError, run_case


MODES = {"coarse": {"percent_scale_factor": 0}, "sag": {"soc_sag_percent": 0.8, "soc_interval_s": 1},
         "noise": {"soc_noise_percent": 0.3, "soc_interval_s": 2}, "dip": {}}


def check_case(binary_directory: Path, is_control: bool) -> str:
    mode = os.environ.get("MODE", "sag")
    battery = BATTERY | {"initial_charge_wh": 90_050 if mode == "coarse" else 78_900} | ({} if is_control else MODES[mode])
    with start_cluster(binary_directory) as cluster:
        reserve_wh = 59_000 if mode == "coarse" else 60_000
        sites = [InverterSite(cluster, f"site-{index}", battery | {"serial_number": f"SN{index}"}, reserve_wh) for index in range(2)]
        for site in sites:
            site.wait_for_timer_test()
        time.sleep(5)
        start_s = int(time.time()) + (18 if mode == "dip" else 4)
        rows = f"start,end,kW\n{format_time(start_s)},{format_time(start_s + 60)},400\n"
        if cluster.run_command("schedules", "submit", cluster.write_file("sale.csv", rows), "--reference", "sale").exit_code:
            return "the schedule is refused"
        if mode == "dip" and not is_control:
            for site in sites:
                site.set_device_state(points={"713.SoC": 1225})
            time.sleep(8)
            for site in sites:
                site.set_device_state()
        sleep_until(start_s + 45)
        cluster.run_command("status")
        cluster.run_command("sites", "list")
        cluster.run_command("alarms")
        sleep_until(start_s + 61)
        print_power_changes(sites, start_s)
        true_wh = compute_true_energy_wh(sites, start_s, start_s + 60)
        description = f"expected 6667 Wh, actual {true_wh:.0f} Wh; charges {[site.read_true_samples()[-1][2] for site in sites]}"
        if true_wh < 6300:
            raise WrongResultError(description)
        return description


run_case(check_case)
