"""docs/standby-calls.md: standby_call_short and shortfall_wh warn of the energy that a call will lack.

south has 500 kW. north has 1,500 kW and a limit of 0 W that ends in the middle of a call of 900 kW, so the first half
lacks 400 kW. CONTROL=1 keeps the limit at 0 W for the whole call.
"""

import time
from pathlib import Path

import four_groups
import grouped_fleet as fleet
from cluster import format_time, start_cluster
from verdict import SetupError, WrongResultError, run_case, wait_until

POWER_W, DURATION_S, LEAD_S = 900_000, 70, 14


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        four_groups.start_fleet(cluster)
        cluster.run_setup_command("settings", "set", "--contingency", "none")
        cluster.run_setup_command("commitment", "set", "100kWh")
        time.sleep(3)
        start = int(time.time()) + LEAD_S
        step_end = start + (200 if is_control else 28)
        step = {"start": format_time(step_end - 600), "end": format_time(step_end), "discharge_w": 0}
        later_step = {"start": step["end"], "end": format_time(step_end + 600), "discharge_w": 1_500_000}
        body = {"scope": "north", "steps": [step, later_step], "default": {"discharge_w": 1_500_000}}
        fleet.save_change(cluster, "PUT", "/v1/limits/feeder", body)
        time.sleep(2)
        body = {"power_w": POWER_W, "duration_ms": DURATION_S * 1000, "start": format_time(start)}
        print("answer:", fleet.save_change(cluster, "POST", "/v1/standby-calls", body))
        forecasts_wh = []
        for offset_s in (-2, 3, 12, 22, 40):
            fleet.sleep_until(start + offset_s)
            forecasts_wh.append(cluster.get_json("/v1/standby-calls")["calls"][0]["shortfall_wh"])
            alarms = [alarm["name"] for alarm in cluster.get_json("/v1/alarms")["alarms"] or []]
            print(f"{offset_s} s: shortfall_wh {forecasts_wh[-1]}, alarms {alarms}")
        wait_until(lambda: cluster.get_json("/v1/standby-calls")["calls"][0]["metered"], 90, "the call is metered")
        call = cluster.get_json("/v1/standby-calls")["calls"][0]
        if call["shortfall_wh"] < 0.05 * call["called_wh"]:
            raise SetupError(f"expected a short call, got {call}")
        description = f"forecasts {forecasts_wh} Wh; the call lacks {call['shortfall_wh']} of {call['called_wh']} Wh"
        if max(forecasts_wh[:2]) < 0.5 * call["shortfall_wh"]:
            raise WrongResultError(description)
        return description


run_case(check_case)
