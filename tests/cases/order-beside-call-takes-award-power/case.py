"""D1, C1: a call takes power from orders and schedules before it takes any from an award.

north may discharge 600 kW. north/a sells 150 kW, north/b holds 150 kW up, and a call asks for 400 kW. That leaves the
award its power. An order of north/c must not change that. CONTROL=1 places no order.
"""

import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import format_time, start_cluster
from verdict import WrongResultError, run_case

AWARD_W = 150_000


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster)
        fleet.set_limit(cluster, "north", discharge_w=600_000)
        cluster.run_setup_command("settings", "set", "--contingency", "none")
        cluster.run_setup_command("commitment", "set", "300kWh")
        start = int(time.time()) + 8
        end = start + 60
        fleet.submit_sale(cluster, "north/a", 150_000, start, end)
        fleet.submit_award(cluster, "north/b", start, end, 120, up_w=AWARD_W)
        if not is_control:
            fleet.place_order(cluster, "north/c", 500_000, start, end)
        call = {"power_w": 400_000, "start": format_time(start + 3), "duration_ms": 50_000}
        print("warnings:", fleet.save_change(cluster, "POST", "/v1/standby-calls", call).get("warnings"))
        fleet.sleep_until(start + 15)
        signal = {"award": "reserve", "power_w": AWARD_W, "timeout_ms": 30_000}
        fleet.save_change(cluster, "POST", "/v1/signals", signal)
        before_w = [fleet.measure_mean_power_w(cluster, group, start + 10, start + 15) for group in "abc"]
        after_w = [fleet.measure_mean_power_w(cluster, group, start + 20, start + 35) for group in "abc"]
        total = cluster.get_json("/v1/awards/reserve")["total"]
        description = (
            f"expected a precision of about 1, actual {total.get('precision')} with {total['available_up_w']} W "
            f"available; the groups a, b and c ran at {before_w} W before the value and at {after_w} W under it"
        )
        if total.get("precision", 0) < 0.9:
            raise WrongResultError(description)
        return description


run_case(check_case)
