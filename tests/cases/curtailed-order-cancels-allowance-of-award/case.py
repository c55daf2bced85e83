"""C1, docs/power-limits.md: an award gets allowances for all the power that it holds, before any order.

Under a limit of 400 kW, north/a holds 120 kW up and down, and may charge with 120 kW. Its order of -100 kW is therefore
curtailed to zero. north/b has an order of 400 kW. CONTROL=1 places no order for north/a.
"""

import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import start_cluster
from verdict import WrongResultError, run_case

AWARD_W = 120_000


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster)
        start = int(time.time()) + 8
        end = start + 60
        fleet.set_limit(cluster, "north", discharge_w=400_000)
        fleet.submit_award(cluster, "north/a", start, end, 120, up_w=AWARD_W, down_w=AWARD_W)
        fleet.set_limit(cluster, "north/a", charge_w=AWARD_W)
        if not is_control:
            fleet.place_order(cluster, "north/a", -100_000, start, end)
        fleet.place_order(cluster, "north/b", 400_000, start, end)
        fleet.sleep_until(start + 10)
        signal = {"award": "reserve", "power_w": AWARD_W, "timeout_ms": 30_000}
        fleet.save_change(cluster, "POST", "/v1/signals", signal)
        base_w = fleet.measure_mean_power_w(cluster, "a", start + 5, start + 10)
        power_w, order_w = (fleet.measure_mean_power_w(cluster, group, start + 15, start + 25) for group in "ab")
        precision = cluster.get_json("/v1/awards/reserve")["total"].get("precision")
        description = (
            f"expected a response of {AWARD_W} W to the award's value, actual {power_w - base_w} W with the precision "
            f"{precision}; the order of north/b gets {order_w} W"
        )
        if power_w - base_w < 0.95 * AWARD_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
