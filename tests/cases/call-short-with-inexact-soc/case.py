"""D5: a call within the callable energy is delivered. MODE is coarse, sag, noise or stale. CONTROL=1 has an exact SoC."""

import os
import time
from pathlib import Path

from cluster import format_time, start_cluster
from inverter import InverterSite
from lab import BATTERY, compute_true_energy_wh, print_power_changes, sleep_until
from verdict import SetupError, WrongResultError, run_case


MODES = {"coarse": {"percent_scale_factor": 0}, "sag": {"soc_sag_percent": 0.8, "soc_interval_s": 1},
         "noise": {"soc_noise_percent": 0.3, "soc_interval_s": 2}, "stale": {"soc_interval_s": 5, "update_interval_s": 5}}


def check_case(binary_directory: Path, is_control: bool) -> str:
    mode = os.environ.get("MODE", "sag")
    charge_wh = int(os.environ.get("CHARGE", 102_050 if mode == "coarse" else 89_500))
    battery = BATTERY | {"initial_charge_wh": charge_wh} | ({} if is_control else MODES[mode])
    with start_cluster(binary_directory) as cluster:
        sites = [InverterSite(cluster, f"site-{region}", battery | {"serial_number": region}, 60_000, region=region) for region in ("north", "south")]
        for site in sites:
            site.wait_for_timer_test()
        cluster.run_setup_command("settings", "set", "--contingency", "none", "--churn-margin", "0")
        cluster.run_setup_command("commitment", "set", os.environ.get("COMMITMENT", "31kWh" if mode == "coarse" else "26kWh"))
        time.sleep(15)
        cluster.run_command("status")
        cluster.run_command("sites", "list")
        start_s = time.time()
        if cluster.run_command("standby-calls", "place", "--power", "480kW", "--for", "60s", "--reference", "call").exit_code:
            raise SetupError("the call is refused")
        sleep_until(start_s + 50)
        cluster.run_command("sites", "list")
        sleep_until(start_s + 66)
        true_wh = sum(site.read_true_samples()[-1][3] for site in sites)
        cluster.run_command("standby-calls", "list")
        cluster.run_command("status")
        cluster.run_command("alarms")
        print_power_changes(sites, start_s)
        description = f"expected 8000 Wh, actual {true_wh:.0f} Wh; charges {[site.read_true_samples()[-1][2] for site in sites]}"
        if true_wh < 7600:
            raise WrongResultError(description)
        return description


run_case(check_case)
