"""GRP6, docs/groups.md: a later trade cancels only an order that it takes beyond its token's maximum power.

A token of 100 kW has two orders of 50 kW for a region, at different times. An operator sells 200 kW of a group in the
time of the first, and 10 kW in that of the second. CONTROL=1 sells 10 kW in both.
"""

import time
from pathlib import Path

from cluster import format_time, start_cluster
from traders import get_order_state, place_trader_order, start_restricted_fleet
from verdict import SetupError, WrongResultError, run_case

DURATION_S = 600


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        start_restricted_fleet(cluster)
        powers_by_start = {time.time() + 600: 10_000 if is_control else 200_000, time.time() + 1800: 10_000}
        for start in powers_by_start:
            place_trader_order(cluster, "--power", "50kW", "--start", format_time(start), "--for", f"{DURATION_S}s")
        intervals = [
            {"start": format_time(start), "end": format_time(start + DURATION_S), "power_w": power_w}
            for start, power_w in powers_by_start.items()
        ]
        schedule = {"reference": "sale", "region": "north/g0", "intervals": intervals}
        status, body = cluster.send_request("POST", "/v1/schedules", schedule)
        if status != 200:
            raise SetupError(f"the schedule has the status {status}: {body}")
        print(*body.get("warnings", []), sep="\n")
        state = get_order_state(cluster, 2)
        description = f"order 2 has 50 kW around a sale of 10 kW: expected the state scheduled, actual {state}"
        if state != "scheduled":
            raise WrongResultError(description)
        return description


run_case(check_case)
