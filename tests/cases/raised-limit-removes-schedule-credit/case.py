"""docs/settlement.md: opposite schedules lose only the power that a limit or a stop has taken since they were saved.

north/a has 500 kW and a limit of 200 kW. A trader sells 180 kW, buys 360 kW and sells 360 kW. The operator then RAISES
the limit to 220 kW. VARIANT=same saves the same 200 kW again. VARIANT=outer adds a limit of 450 kW for north, which
binds nothing. CONTROL=1 changes no limit.
"""

import os
import time
from pathlib import Path
from typing import Any

import grouped_fleet as fleet
from cluster import format_time, start_cluster
from verdict import WrongResultError, run_case, wait_until

POWERS_W, DURATION_S = (180_000, -360_000, 360_000), 20
LATER_LIMITS = {"raise": ("north/a", 220_000), "same": ("north/a", 200_000), "outer": ("north", 450_000)}


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        fleet.start_grouped_fleet(cluster)
        fleet.set_limit(cluster, "north/a", charge_w=200_000, discharge_w=200_000)
        time.sleep(4)
        start = int(time.time()) + 6
        end = start + DURATION_S
        for index, power_w in enumerate(POWERS_W):
            interval = {"start": format_time(start), "end": format_time(end), "power_w": power_w}
            body = {"region": "north/a", "reference": f"trade-{index}", "intervals": [interval]}
            fleet.save_change(cluster, "POST", "/v1/schedules", body)
        time.sleep(1)
        if not is_control:
            scope, limit_w = LATER_LIMITS[os.environ.get("VARIANT", "raise")]
            fleet.set_limit(cluster, scope, charge_w=limit_w, discharge_w=limit_w)
        fleet.sleep_until(end - 3)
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
