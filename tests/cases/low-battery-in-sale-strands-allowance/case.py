"""docs/power-limits.md: an allowance follows the power that its site would run without the limit.

Under a limit of 600 kW, north/a sells 100 kW and north/b has an order of 500 kW, so both fit. One battery of north/a is
nearly empty. CONTROL=1 starts it at 60%.
"""

import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import start_cluster
from verdict import WrongResultError, run_case

ORDER_W = 500_000


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster, None if is_control else {"a-0": 600})
        start = int(time.time()) + 12
        end = start + 40
        fleet.set_limit(cluster, "north", discharge_w=600_000)
        fleet.submit_sale(cluster, "north/a", 100_000, start, end)
        fleet.place_order(cluster, "north/b", ORDER_W, start, end)
        sale_w, power_w = (fleet.measure_mean_power_w(cluster, group, start + 10, start + 30) for group in "ab")
        print(cluster.run_setup_command("limits", "show", "north"))
        description = f"north/a runs at {sale_w} W: expected {ORDER_W} W of north/b, actual {power_w} W"
        if power_w < 0.97 * ORDER_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
