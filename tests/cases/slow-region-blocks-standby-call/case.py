"""One of four regions has a round trip of 2.4 s to the voters, without loss. Every site stays leased, and the status shows
no split and the whole commitment as callable. A call for a tenth of the commitment must get its energy (D5, CALL1, CALL3).

CONTROL=1 sets a round trip of 0.2 s.
"""
import os
import time
from collections.abc import Callable

import call_fleet
from harness import Cluster, read_clock, run_case
from link_delay import set_round_trip

ROUND_TRIP = 0.2 if os.environ.get("CONTROL") == "1" else float(os.environ.get("ROUND_TRIP", 2.4))


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster, wall_offset = call_fleet.start_fleet(create_cluster), time.time() - read_clock()
    set_round_trip(cluster, ["north"], cluster.voters, ROUND_TRIP)
    time.sleep(15)
    call_fleet.require_callable_commitment(cluster)
    cluster.call_leader("POST", "/v1/standby-calls", {"power_w": 1_200_000, "duration_ms": 36_000})
    for _ in range(3):
        time.sleep(10)
        fleet, call = cluster.get_fleet(), call_fleet.list_calls(cluster)[0]
        print({field: fleet[field] for field in ("split", "callable_wh", "leased_count", "reachable_count")},
              {field: call.get(field) for field in ("released_wh", "delivered_wh", "shortfall_wh", "obstacle")},
              "alarms:", call_fleet.list_alarm_names(cluster))
    call = call_fleet.wait_for_metered_calls(cluster)[0]
    energy_wh = call_fleet.compute_true_energy(cluster, call, wall_offset)
    print(f"expected: at least 95% of {call['called_wh']} Wh; actual: {energy_wh:.0f} Wh")
    return int(energy_wh < 0.95 * call["called_wh"])


run_case(main)
