"""A drained inverter must rest under a discharge order, and the other site must deliver that order.

The SoC of site-1 has noise of NOISE percent (default 0.2), within soc_error_percent of 1. CONTROL=1 omits the noise.
"""

import os
import time
from pathlib import Path

from cluster import start_cluster
from inverter import InverterSite
from lab import BATTERY, print_power_changes
from verdict import WrongResultError, run_case


def check_case(binary_directory: Path, is_control: bool) -> str:
    errors = {"soc_noise_percent": float(os.environ.get("NOISE", 0.2)), "soc_sag_percent": float(os.environ.get("SAG", 0))}
    drained = BATTERY | {"initial_charge_wh": 74_000, "soc_interval_s": 1} | ({} if is_control else errors)
    with start_cluster(binary_directory) as cluster:
        sites = [InverterSite(cluster, "site-1", drained, 60_000), InverterSite(cluster, "site-2", BATTERY, 60_000)]
        for site in sites:
            site.wait_for_timer_test()
        time.sleep(3)
        origin_s = time.time()
        cluster.run_setup_command("orders", "place", "--power", os.environ.get("POWER", "400kW"))
        time.sleep(110)
        print_power_changes(sites, origin_s)
        cluster.run_command("alarms")
        samples = [sample for sample in sites[0].read_true_samples() if sample[0] > origin_s + 20]
        signs = [sample[1] > 0 for sample in samples if abs(sample[1]) > 4000]
        reversal_count = sum(first != second for first, second in zip(signs, signs[1:]))
        description = f"expected at most 1 reversal in 90 s, actual {reversal_count}; lowest charge {min(s[2] for s in samples)} Wh"
        if reversal_count > 1:
            raise WrongResultError(description)
        return description


run_case(check_case)
