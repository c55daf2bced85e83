"""S4: a building gets its client's reserve once its blackout has lasted 3 s.

A SunSpec inverter has supplied its building from the client's reserve for 10 s. Its controller is then restarted, with
contact. CONTROL=1 omits the restart.
"""

import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from verdict import WrongResultError, run_case, wait_until

LOAD_W, RESERVE_WH = 100_000, 300_000
BATTERY = {"capacity_wh": 600_000, "rated_power_w": 250_000, "initial_charge_wh": 400_000, "load_w": LOAD_W}


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        site = InverterSite(cluster, "site-1", BATTERY, RESERVE_WH, maker_minimum_wh=30_000)
        site.wait_for_timer_test()
        site.set_device_state(is_islanded=True)
        wait_until(lambda: site.read_true_samples()[-1][5] < 10, 30, "SoCRsvMin releases the client's reserve")
        site.set_device_state(is_islanded=True, charge_wh=200_000)  # This stands for two hours of the blackout.
        time.sleep(10)
        start = time.time()
        if not is_control:
            cluster.kill_process("site-1")
            site.start_controller()
        time.sleep(15)
        samples = [sample for sample in site.read_true_samples() if sample[0] >= start]
        outage_times = [sample[0] for sample in samples if sample[1] < LOAD_W]
        print(f"charge: {samples[-1][2]} Wh; highest SoCRsvMin: {max(sample[5] for sample in samples)}%")
        if outage_times:
            outage_s = outage_times[-1] - outage_times[0]
            raise WrongResultError(f"expected {LOAD_W} W for the building throughout, actual 0 W for {outage_s:.1f} s")
        return f"the building had {LOAD_W} W throughout"


run_case(check_case)
