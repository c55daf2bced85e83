"""A call of 3 MW and 60 s is announced to a fleet of 2.4 MW, and shows its shortfall. A call of 1 kW and 10 minutes is then
announced for the same start. Until that start, shortfall_wh or standby_call_short must still show the shortfall (CALL7).

CONTROL=1 omits the second call. SECOND_POWER_W sets its power.
"""
import os
import time
from collections.abc import Callable

import call_fleet
from harness import Cluster, SetupError, format_time, run_case


def read_forecast(cluster: Cluster) -> tuple[int, bool]:
    """Returns the summed shortfall_wh, and whether standby_call_short is raised."""
    return (sum(call["shortfall_wh"] for call in call_fleet.list_calls(cluster)),
            "standby_call_short" in call_fleet.list_alarm_names(cluster))


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster = call_fleet.start_fleet(create_cluster)
    call_fleet.require_callable_commitment(cluster)
    start = time.time() + 20
    cluster.call_leader("POST", "/v1/standby-calls", {"power_w": 3_000_000, "duration_ms": 60_000, "start": format_time(start)})
    time.sleep(5)
    single_forecast = read_forecast(cluster)
    if os.environ.get("CONTROL") != "1":
        cluster.call_leader("POST", "/v1/standby-calls", {
            "power_w": int(os.environ.get("SECOND_POWER_W", 1000)), "duration_ms": 600_000, "start": format_time(start)})
    time.sleep(start - 3 - time.time())
    forecast = read_forecast(cluster)
    time.sleep(start + 6 - time.time())
    running_forecast = read_forecast(cluster)
    if min(single_forecast[0], running_forecast[0]) < 5000:
        raise SetupError(f"expected a shortfall of at least 5000 Wh, got {single_forecast} alone and {running_forecast} while running")
    print(f"expected: (shortfall_wh, alarm) near {single_forecast}, as for the first call alone, or {running_forecast}, as after "
          f"the start; actual, 3 s before the start: {forecast}")
    return int(forecast[0] < single_forecast[0] / 2)


run_case(main)
