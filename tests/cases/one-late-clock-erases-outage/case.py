"""All three voters are killed for 15 s. Voter 2 restarts with a wall clock that is 3 h behind, as before its first time
synchronization. Voter 3 starts 4 s after the others. Two of three clocks are right, so a sale that starts 15 s later must be
delivered from its start to its end (R6, TRD14).

CONTROL=1 restarts voter 2 with the right time.
"""
import os
import time
from collections.abc import Callable

from clock_offsets import start_node_with_offset
from harness import Cluster, compute_battery_energy, format_time, read_clock, run_case

POWER_W, DURATION = 360_000, 10
OFFSET = "0s" if os.environ.get("CONTROL") == "1" else "-3h"


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster = create_cluster(voter_count=3)
    cluster.add_sites({region: (region, 2) for region in ("north", "south")})
    start, wall_offset = int(time.time()) + 38, time.time() - read_clock()
    interval = {"start": format_time(start), "end": format_time(start + DURATION), "power_w": POWER_W}
    cluster.call_leader("POST", "/v1/schedules", {"reference": "sale", "intervals": [interval]})
    time.sleep(3)
    for node in cluster.voters:
        cluster.stop_process(node)
    time.sleep(15)
    cluster.start_node(1)
    start_node_with_offset(cluster, 2, OFFSET)
    time.sleep(4)
    cluster.start_node(3)
    time.sleep(start + DURATION + 25 - time.time())
    history, local_start = cluster.read_site_history(), start - wall_offset
    sold_wh = POWER_W * DURATION / 3600
    timely_wh = compute_battery_energy(history, local_start, local_start + DURATION)
    late_wh = compute_battery_energy(history, local_start + DURATION, read_clock())
    print(cluster.run_cli("clock").stdout)
    print(f"expected: {sold_wh:.0f} Wh in the sold interval; actual: {timely_wh:.0f} Wh in it, and {late_wh:.0f} Wh after it")
    return int(timely_wh < 0.95 * sold_wh)


run_case(main)
