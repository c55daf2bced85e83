"""docs/site.md: a controller that restarts without contact keeps the charge that it finds.

The SoC has steps of 1%. After a restart without contact, 20 Wh of self-discharge lower the reading by one step.
CONTROL=1 omits that self-discharge.
"""

import json
import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from lab import BATTERY, print_power_changes
from verdict import WrongResultError, run_case


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        site = InverterSite(cluster, "site-1", BATTERY | {"initial_charge_wh": 303_000, "percent_scale_factor": 0}, 60_000)
        site.wait_for_timer_test()
        time.sleep(4)
        cluster.kill_process("site-1")
        config = json.loads((cluster.directory / "site-1.json").read_text())
        for node_id in (1, 2, 3):
            cluster.kill_process(f"node-{node_id}")
        cluster.write_file("site-1.json", json.dumps(config))
        site.set_device_state(charge_wh=300_010)
        time.sleep(1)
        origin_s = time.time()
        site.start_controller()
        time.sleep(12)
        if not is_control:
            site.set_device_state(charge_wh=299_990)
        time.sleep(200)
        print_power_changes([site], origin_s)
        gain_wh = site.read_true_samples()[-1][2] - 300_010
        description = f"expected a gain of at most 1000 Wh, actual {gain_wh:.0f} Wh"
        if gain_wh > 1000:
            raise WrongResultError(description)
        return description


run_case(check_case)
