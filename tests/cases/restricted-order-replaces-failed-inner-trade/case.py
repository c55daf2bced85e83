"""docs/groups.md: a restricted token's order offsets a later trade of another token only up to the token's maximum.

A token of 100 kW orders 10 kW for north. MODE=stop: the operator sells 450 kW of north/a, and then stops north/a.
MODE=reach: the operator orders -2 MW for north/a, which has 500 kW. The groups b and c run only for the token's order.
CONTROL=1 leaves out the stop, or orders -450 kW.
"""

import os
import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import start_cluster
from traders import TRADER_PROFILE, place_trader_order
from verdict import WrongResultError, run_case


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster)
        options = ("--role", "trader", "--scope", "north", "--max-power", "100kW", "--output", TRADER_PROFILE)
        cluster.run_setup_command("tokens", "create", "trader", *options)
        place_trader_order(cluster, "--power", "10kW", "--for", "10m")
        start = int(time.time()) + 4
        if os.environ.get("MODE", "stop") == "stop":
            fleet.submit_sale(cluster, "north/a", 450_000, start, start + 120)
            if not is_control:
                fleet.save_change(cluster, "POST", "/v1/stops", {"scope": "north/a", "reason": "utility instruction"})
        else:
            fleet.place_order(cluster, "north/a", -450_000 if is_control else -2_000_000, start, start + 120)
        power_w = fleet.measure_mean_power_w(cluster, "bc", start + 5, start + 15)
        inner_w = fleet.measure_mean_power_w(cluster, "a", start + 5, start + 15)
        print(cluster.get_json("/v1/orders/1"))
        description = f"north/a runs at {inner_w} W; b and c: expected at most 100000 W either way, actual {power_w} W"
        if abs(power_w) > 102_000:
            raise WrongResultError(description)
        return description


run_case(check_case)
