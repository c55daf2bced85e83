"""docs/power-limits.md: an allowance follows the power that its site would run without the limit.

Under a limit of 400 kW, north/a has an order of 400 kW, and north/b one of 300 kW. A later sale holds nearly all
energy of north/a, so its order stops. north/b must then get its 300 kW. CONTROL=1 places no order for north/a.
"""

import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import start_cluster
from verdict import SetupError, WrongResultError, run_case

ORDER_W = 300_000


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster, {"a-0": 4000, "a-1": 4000})
        start = int(time.time()) + 6
        end = start + 60
        fleet.submit_sale(cluster, "north/a", 100_000, end + 1, end + 221)
        fleet.set_limit(cluster, "north", discharge_w=400_000)
        if not is_control:
            fleet.place_order(cluster, "north/a", 400_000, start, end)
        fleet.place_order(cluster, "north/b", ORDER_W, start, end)
        other_w, power_w = (fleet.measure_mean_power_w(cluster, group, start + 42, start + 55) for group in "ab")
        if other_w > 20_000:
            raise SetupError(f"north/a still discharges {other_w} W, expected about 0 W")
        description = f"north/a runs at {other_w} W: expected {ORDER_W} W of north/b, actual {power_w} W"
        if power_w < 0.97 * ORDER_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
