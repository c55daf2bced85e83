"""TRD11: an accepted schedule is delivered unless a higher claim or a fault came after it.

north/a has 500 kW and a limit of 200 kW in both directions. A trader then sells 180 kW, buys 360 kW and sells 360 kW.
All are accepted, and the group runs at their sum. CONTROL=1 sets the limit to 260 kW.
"""

import time
from pathlib import Path
from typing import Any

import grouped_fleet as fleet
from cluster import format_time, start_cluster
from verdict import WrongResultError, run_case, wait_until

POWERS_W, DURATION_S = (180_000, -360_000, 360_000), 28


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster)
        limit_w = 260_000 if is_control else 200_000
        fleet.set_limit(cluster, "north/a", charge_w=limit_w, discharge_w=limit_w)
        time.sleep(4)
        start = int(time.time()) + 6
        end = start + DURATION_S
        for index, power_w in enumerate(POWERS_W):
            interval = {"start": format_time(start), "end": format_time(end), "power_w": power_w}
            body = {"region": "north/a", "reference": f"trade-{index}", "intervals": [interval]}
            print("warnings:", fleet.save_change(cluster, "POST", "/v1/schedules", body).get("warnings"))
        fleet.sleep_until(end - 5)
        cluster.run_command("alarms")
        power_w = fleet.measure_mean_power_w(cluster, "a", start, end)

        def get_rows() -> list[dict[str, Any]]:
            return [fleet.get_settlement_row(cluster, f"schedule-{number}", start) for number in (1, 2, 3)]

        wait_until(lambda: all(row["status"] != "in_progress" for row in get_rows()), 60, "the rows are final")
        energies = [(row["requested_wh"], row["metered_wh"], row["status"]) for row in get_rows()]
        description = f"the group runs at {power_w} W; requested and credited Wh: {energies}"
        if any(abs(requested - metered) > 0.05 * abs(requested) for requested, metered, _ in energies):
            raise WrongResultError(description)
        return description


run_case(check_case)
