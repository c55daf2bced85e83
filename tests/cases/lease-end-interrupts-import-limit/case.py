"""D1, F1, TRD9: a site keeps its import limit without contact, also before and under an offline timetable.

A SunSpec site has an import limit of 200 kW and an offline part of 30 kW. All voters are killed, and the load rises to
300 kW, so the inverter discharges 100 kW. CONTROL=1 keeps the voters. TRIGGER=fallback omits the offline part.
"""

import os
import time
from pathlib import Path

from cluster import API_PORTS, format_time, start_cluster
from inverter import InverterSite
from verdict import WrongResultError, run_case, wait_until

LOAD_W, IMPORT_LIMIT_W, TOLERANCE_W = 300_000, 200_000, 5_000
BATTERY = {"capacity_wh": 600_000, "rated_power_w": 250_000, "initial_charge_wh": 400_000, "load_w": 50_000}
METER = {"unit_id": 240, "positive_direction": "import", "max_delay_ms": 1000}


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        site = InverterSite(cluster, "site-1", BATTERY, 60_000, sunspec={"meter": METER})
        site.wait_for_timer_test()
        cluster.run_setup_command("terms", "set", "site-1", "--import-limit", f"{IMPORT_LIMIT_W}W")
        time.sleep(5)
        if os.environ.get("TRIGGER") != "fallback":
            start_s = int(time.time()) + 3
            rows = f"start,end,sell kW\n{format_time(start_s)},{format_time(start_s + 900)},30\n"
            options = ("--reference", "sale", "--offline-duration", "1h")
            cluster.run_setup_command("schedules", "submit", cluster.write_file("sale.csv", rows), *options)
        time.sleep(10)
        if not is_control:
            for node_id in range(1, len(API_PORTS) + 1):
                cluster.kill_process(f"node-{node_id}")
        site.set_device_state(load_w=LOAD_W)
        min_power_w = LOAD_W - IMPORT_LIMIT_W - TOLERANCE_W
        wait_until(lambda: site.read_true_samples()[-1][1] >= min_power_w, 12, "the import is within its limit")
        start_time = time.time()
        time.sleep(30)
        excess = [sample for sample in site.read_true_samples() if sample[0] >= start_time and sample[1] < min_power_w]
        if excess:
            import_w, duration_s = LOAD_W - min(sample[1] for sample in excess), excess[-1][0] - excess[0][0]
            raise WrongResultError(
                f"expected an import of at most {IMPORT_LIMIT_W} W, actual {import_w:.0f} W for {duration_s:.1f} s"
            )
        return f"the import stayed within {IMPORT_LIMIT_W} W"


run_case(check_case)
