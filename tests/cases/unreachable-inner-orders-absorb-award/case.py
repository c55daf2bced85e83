"""C1: no order takes the power of an award.

north holds 150 kW up, and each of its groups has an order of -700 kW on 500 kW of batteries. A value of 150 kW must
raise the region's power by that much. CONTROL=1 orders -500 kW for each group.
"""

import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import start_cluster
from verdict import WrongResultError, run_case

AWARD_W = 150_000


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster)
        start = int(time.time()) + 6
        end = start + 60
        fleet.submit_award(cluster, "north", start, end, 120, up_w=AWARD_W)
        for group in "abc":
            fleet.place_order(cluster, f"north/{group}", -500_000 if is_control else -700_000, start, end)
        fleet.sleep_until(start + 10)
        signal = {"award": "reserve", "power_w": AWARD_W, "timeout_ms": 30_000}
        fleet.save_change(cluster, "POST", "/v1/signals", signal)
        base_w = fleet.measure_mean_power_w(cluster, "abc", start + 5, start + 10)
        response_w = fleet.measure_mean_power_w(cluster, "abc", start + 15, start + 25) - base_w
        precision = cluster.get_json("/v1/awards/reserve")["total"].get("precision")
        description = f"expected a response of {AWARD_W} W, actual {response_w} W with the precision {precision}"
        if response_w < 0.95 * AWARD_W:
            raise WrongResultError(description)
        return description


run_case(check_case)
