"""D5, E8, docs/standby-calls.md: a call within the callable energy is delivered from the shares.

Two SunSpec sites with default settings charge for a commitment of 14 kWh, with the default contingency, until they rest.
A call then asks for 480 kW for 60 s, which is 8 kWh. CONTROL=1 gives each site 20 kWh of free charge.
"""

import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from lab import BATTERY, compute_true_energy_wh, print_power_changes, sleep_until
from verdict import SetupError, WrongResultError, run_case, wait_until

CALLED_WH = 8_000


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        battery = BATTERY | {"initial_charge_wh": 104_000 if is_control else 80_500}
        sites = [
            InverterSite(cluster, f"site-{region}", battery | {"serial_number": region}, 60_000, region=region)
            for region in ("north", "south")
        ]
        for site in sites:
            site.wait_for_timer_test()
        origin_s = time.time()
        cluster.run_setup_command("commitment", "set", "14kWh")
        time.sleep(20)
        wait_until(lambda: abs(compute_true_energy_wh(sites, time.time() - 20, time.time())) < 2, 300, "the sites rest")
        status = " ".join(cluster.run_command("status").output.split())
        if "Commitment 14.0 kWh, enforced Callable 14.0 kWh" not in status:
            raise SetupError("the commitment is not enforced and callable")
        cluster.run_command("sites", "list")
        cluster.run_command("alarms")
        start_s = time.time()
        cluster.run_command("standby-calls", "place", "--power", "480kW", "--for", "60s", "--reference", "call")
        sleep_until(start_s + 70)
        cluster.run_command("standby-calls", "list")
        print_power_changes(sites, origin_s)
        true_wh = compute_true_energy_wh(sites, start_s, start_s + 66)
        description = f"expected {CALLED_WH} Wh of a callable 14000 Wh, actual {true_wh:.0f} Wh"
        if true_wh < 0.95 * CALLED_WH:
            raise WrongResultError(description)
        return description


run_case(check_case)
