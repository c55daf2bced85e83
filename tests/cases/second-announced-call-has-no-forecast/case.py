"""Two calls of 100 kWh are announced for the same start, 15 s ahead. The fleet holds 120 kWh for them, and can charge 10 kWh
until then. Before the start, an answer, a shortfall_wh or standby_call_short must show the shortfall (CALL2, CALL7).

CONTROL=1 announces one call of 200 kWh.
"""
import os
import time
from collections.abc import Callable

import call_fleet
from harness import Cluster, SetupError, format_time, run_case

CALL_COUNT = 1 if os.environ.get("CONTROL") == "1" else 2


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster = call_fleet.start_fleet(create_cluster)
    call_fleet.require_callable_commitment(cluster)
    start = time.time() + 15
    body = {"power_w": 2_000_000 // CALL_COUNT, "duration_ms": 360_000, "start": format_time(start)}
    warnings = [warning for _ in range(CALL_COUNT)
                for warning in cluster.call_leader("POST", "/v1/standby-calls", body).get("warnings", [])]
    time.sleep(start - 4 - time.time())
    forecast_wh = sum(call["shortfall_wh"] for call in call_fleet.list_calls(cluster))
    alarm_names = call_fleet.list_alarm_names(cluster)
    time.sleep(start + 6 - time.time())
    shortfall_wh = sum(call["shortfall_wh"] for call in call_fleet.list_calls(cluster))
    if shortfall_wh < 50_000:
        raise SetupError(f"the running calls lack {shortfall_wh} Wh, expected at least 50000 Wh")
    print(f"expected: about {shortfall_wh} Wh of shortfall before the start; "
          f"actual: shortfall_wh {forecast_wh}, alarms {alarm_names}, warnings {warnings}")
    return int(forecast_wh == 0 and "standby_call_short" not in alarm_names and not any("short" in text for text in warnings))


run_case(main)
