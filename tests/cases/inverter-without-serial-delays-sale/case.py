"""docs/power-limits.md: a sale takes a lower rank's allowance 8 s ahead if the limit has a SunSpec inverter.

An order of north/b fills a limit, and a sale of north/a starts. The inverters report no serial number.
CONTROL=1 gives each one.
"""

import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import start_cluster
from inverter import InverterSite
from verdict import WrongResultError, run_case, wait_until

BATTERY = {"capacity_wh": 600_000, "rated_power_w": 250_000, "initial_charge_wh": 300_000}
SALE_W = 100_000


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        sites = []
        for group in "ab":
            serial_number = f"ZX48213{group}7" if is_control else ""
            sites.append(InverterSite(cluster, group, BATTERY | {"serial_number": serial_number}, 30_000))
            cluster.run_setup_command("groups", "set", group, group)
        for site in sites:
            site.wait_for_timer_test()
        time.sleep(3)
        fleet.set_limit(cluster, "north", discharge_w=240_000)
        wait_until(lambda: cluster.get_json("/v1/limits/north")["state"] == "enforced", 30, "the limit is enforced")
        start = time.time() + 25
        fleet.submit_sale(cluster, "north/a", SALE_W, start, start + 30)
        fleet.place_order(cluster, "north/b", 250_000, time.time() + 1, start + 30)
        fleet.sleep_until(start + 15)
        times = [sample[0] for sample in sites[0].read_true_samples() if sample[1] > 0.9 * SALE_W]
        delay_s = min(times, default=start + 15) - start
        description = f"expected the sale's power within 2 s of its start, actual {delay_s:.1f} s"
        if delay_s > 2:
            raise WrongResultError(description)
        return description


run_case(check_case)
