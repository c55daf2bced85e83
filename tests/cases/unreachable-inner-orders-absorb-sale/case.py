"""D1: an accepted schedule outranks orders.

north sells 200 kW, and may charge with 300 kW. Each of its three groups has an order of -500 kW. The sale must be
delivered and credited. CONTROL=1 orders -100 kW for each group, which fits the limit.
"""

import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import start_cluster
from verdict import WrongResultError, run_case

SALE_W, DURATION_S = 200_000, 30


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster)
        start = int(time.time()) + 8
        end = start + DURATION_S
        fleet.set_limit(cluster, "north", charge_w=300_000)
        fleet.submit_sale(cluster, "north", SALE_W, start, end)
        for group in "abc":
            fleet.place_order(cluster, f"north/{group}", -100_000 if is_control else -500_000, start, end)
        power_w = fleet.measure_mean_power_w(cluster, "abc", start + 5, end)
        fleet.sleep_until(end + 12)
        credited_w = round(fleet.get_settlement_row(cluster, "schedule-1", start)["metered_wh"] * 3600 / DURATION_S)
        description = f"north runs at {power_w} W: expected {SALE_W} W for the sale, actual {credited_w} W"
        if credited_w < 0.9 * SALE_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
