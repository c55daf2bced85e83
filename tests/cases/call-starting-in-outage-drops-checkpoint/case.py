"""An offline call of 600 kW runs through 35 s without voters, in which a second offline call of 200 kW starts. Both get
their power throughout. The first must get at most 103% of its energy (OFF6, CALL4), and neither may show a certain
shortfall (CALL7).

CONTROL=1 starts the second call before the outage.
"""
import os
import time
from collections.abc import Callable

import call_fleet
from harness import Cluster, compute_battery_energy, format_time, read_clock, run_case

SECOND_START = 5 if os.environ.get("CONTROL") == "1" else 38


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster = create_cluster(voter_count=3)
    cluster.add_sites({region: (region, 3) for region in call_fleet.REGIONS})
    cluster.set_commitment(600_000)
    origin, local_origin = time.time(), read_clock()
    for power_w, start, end in ((600_000, 3, 73), (200_000, SECOND_START, 68)):
        cluster.call_leader("POST", "/v1/standby-calls", {
            "power_w": power_w, "start": format_time(origin + start), "duration_ms": (end - start) * 1000,
            "offline_duration_ms": 300_000})
    time.sleep(origin + 14 - time.time())
    for node in cluster.voters:
        cluster.stop_process(node)
    time.sleep(35)
    for node in cluster.voters:
        cluster.start_node(node)
    time.sleep(origin + 58 - time.time())
    shortfalls_wh = [call["shortfall_wh"] for call in call_fleet.list_calls(cluster)]
    print("after the outage: shortfall_wh", shortfalls_wh, "alarms", call_fleet.list_alarm_names(cluster))
    first, second = call_fleet.wait_for_metered_calls(cluster)
    print("the batteries' energy:", round(compute_battery_energy(cluster.read_site_history(), local_origin, read_clock())),
          "Wh for", first["called_wh"] + second["called_wh"], "Wh")
    percent = 100 * first["delivered_wh"] / first["called_wh"]
    print(f"expected: at most 103% of the first call, and no shortfall; actual: {percent:.1f}%, shortfall_wh {shortfalls_wh}")
    return int(percent > 103 or max(shortfalls_wh) > 0)


run_case(main)
