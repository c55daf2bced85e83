"""Four sites of 400 kW and eight of 20 kW each hold a share of 10 kWh, and almost no free charge. A call of 1.5 MW and 40 s starts
together with one of 20 kW and an hour. The large sites' shares alone cover both, so the first must get its energy (D5, CALL2).

CONTROL=1 omits the second call.
"""
import os
import time
from collections.abc import Callable
from typing import Any

import call_fleet
from harness import Cluster, format_time, read_clock, run_case, wait_until

POWER_W, DURATION = 1_500_000, 40


def set_rated_power(site: Any, battery: Any) -> None:
    if site["id"].endswith("-0"):
        site["rated_power_w"] = battery["rated_power_w"] = 400_000


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster = create_cluster(voter_count=3)
    cluster.add_sites({region: (region, 3) for region in call_fleet.REGIONS}, capacity_wh=20_000, rated_power_w=20_000,
                      maker_wh=1000, client_wh=2000, charge_wh=12_560, customize=set_rated_power)
    cluster.call_leader("PATCH", "/v1/settings", {"contingency": {"mode": "none"}})
    cluster.set_commitment(call_fleet.COMMITMENT_WH)
    call_fleet.require_callable_commitment(cluster)
    start, wall_offset = time.time() + 4, time.time() - read_clock()
    for power_w, duration in [(POWER_W, DURATION), (20_000, 3600)][:1 if os.environ.get("CONTROL") == "1" else 2]:
        cluster.call_leader("POST", "/v1/standby-calls", {"power_w": power_w, "duration_ms": duration * 1000, "start": format_time(start)})
    wait_until(lambda: call_fleet.list_calls(cluster)[0]["metered"], 90, "the metered first call", interval=1)
    call = call_fleet.list_calls(cluster)[0]
    energy_wh, called_wh = call_fleet.compute_true_energy(cluster, call, wall_offset), call["called_wh"]
    print("callable_wh:", cluster.get_fleet()["callable_wh"], "alarms:", call_fleet.list_alarm_names(cluster))
    print(f"expected: at least 98% of {called_wh:.0f} Wh; actual: {energy_wh:.0f} Wh for all calls")
    return int(energy_wh < 0.98 * called_wh)


run_case(main)
