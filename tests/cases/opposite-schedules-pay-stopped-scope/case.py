"""docs/promises.md: a trade is credited only with what its batteries delivered, or were able to deliver.

north/a sells 180 kW and is stopped. Its purchase of 180 kW must not make the sale count as delivered.
CONTROL=1 submits no purchase.
"""

import time
from pathlib import Path

import grouped_fleet as fleet
from cluster import format_time, start_cluster
from verdict import WrongResultError, run_case, wait_until

SALE_W, DURATION_S = 180_000, 28


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster)
        start = int(time.time()) + 6
        end = start + DURATION_S
        fleet.submit_sale(cluster, "north/a", SALE_W, start, end)
        if not is_control:
            interval = {"start": format_time(start), "end": format_time(end), "power_w": -SALE_W}
            purchase = {"region": "north/a", "reference": "purchase", "intervals": [interval]}
            fleet.save_change(cluster, "POST", "/v1/schedules", purchase)
        fleet.save_change(cluster, "POST", "/v1/stops", {"scope": "north/a", "reason": "utility instruction"})
        fleet.sleep_until(start)
        power_w = fleet.measure_mean_power_w(cluster, "a", start, end)
        wait_until(
            lambda: fleet.get_settlement_row(cluster, "schedule-1", start)["status"] != "in_progress",
            60,
            "the sale's row is final",
        )
        row = fleet.get_settlement_row(cluster, "schedule-1", start)
        description = (
            f"the stopped group runs at {power_w} W: expected 0 Wh of {row['requested_wh']} Wh for the sale, "
            f"actual {row['metered_wh']} Wh with the status {row['status']}"
        )
        if row["metered_wh"] > 0.1 * row["requested_wh"]:
            raise WrongResultError(description)
        return description


run_case(check_case)
