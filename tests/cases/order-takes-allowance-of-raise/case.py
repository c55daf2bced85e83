"""D1, docs/operations.md: no order blocks a client's raise, whose charging overrides orders to meet ready_by.

north may charge with 300 kW, and north/b has an order of -300 kW. The sites of north/a must gain under 1 kWh each in
80 s, which fits even their part of the limit by rated power. CONTROL=1 places no order.
"""

import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import format_time, start_cluster
from verdict import WrongResultError, run_case

READY_DELAY_S = 80


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster, {"a-0": 179_700, "a-1": 179_700})
        fleet.set_limit(cluster, "north", charge_w=300_000)
        if not is_control:
            fleet.place_order(cluster, "north/b", -300_000, time.time() + 1, time.time() + 600)
        time.sleep(3)
        start = time.time()
        ready_by = start + READY_DELAY_S
        times = {"ready_by": format_time(ready_by), "until": format_time(start + 600)}
        body = {"site_ids": ["a-0", "a-1"], "reserve_percent": 30, **times}
        print("warnings:", fleet.save_change(cluster, "POST", "/v1/reserve-raises", body).get("warnings"))
        early_w = fleet.measure_mean_power_w(cluster, "a", start, ready_by)
        late_w, order_w = (fleet.measure_mean_power_w(cluster, group, ready_by, ready_by + 15) for group in "ab")
        state = cluster.get_json("/v1/reserve-raises")["raises"][0]["state"]
        description = (
            f"18 s after ready_by: expected the state ready, actual {state}; north/a ran at {early_w} W before "
            f"that time and at {late_w} W after it, beside {order_w} W of north/b"
        )
        if state != "ready":
            raise WrongResultError(description)
        return description


run_case(check_case)
