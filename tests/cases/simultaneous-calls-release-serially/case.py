"""100 announced calls of 12 kW and 12 s start together, in a fleet without a fault or free charge. They need 3% of the
commitment, so each must get its energy (D5, CALL2).

CONTROL=1 places one call of their summed power.
"""
import os
import time
from collections.abc import Callable

import call_fleet
from harness import Cluster, SetupError, format_time, read_clock, run_case

CALL_COUNT = 1 if os.environ.get("CONTROL") == "1" else int(os.environ.get("CALL_COUNT", 100))


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster, wall_offset = call_fleet.start_fleet(create_cluster), time.time() - read_clock()
    call_fleet.require_callable_commitment(cluster)
    start = time.time() + 20
    for _ in range(CALL_COUNT):
        cluster.call_leader("POST", "/v1/standby-calls",
                            {"power_w": 1_200_000 // CALL_COUNT, "duration_ms": 12_000, "start": format_time(start)})
    if time.time() > start:
        raise SetupError(f"placing {CALL_COUNT} calls took more than 20 s")
    calls = call_fleet.wait_for_metered_calls(cluster)
    called_wh = sum(call["called_wh"] for call in calls)
    energy_wh = call_fleet.compute_true_energy(cluster, max(calls, key=lambda call: call["end"]), wall_offset)
    print("calls without a release:", sum(call["released_wh"] == 0 for call in calls),
          "callable_wh:", cluster.get_fleet()["callable_wh"], "alarms:", call_fleet.list_alarm_names(cluster))
    print(f"expected: at least 98% of {called_wh} Wh; actual: {energy_wh:.0f} Wh")
    return int(energy_wh < 0.98 * called_wh)


run_case(main)
