"""docs/settlement.md: a row that depends on a lost clock step is estimated, and its range contains the true energy.

South is cut off during its sale, and a backup is taken after that sale. South returns, a step of 60 s is accepted, and
the backup is restored. CONTROL=1 omits the step."""
import time
from collections.abc import Callable

from harness import Cluster, run_case
from operator_actions import IS_CONTROL, Operator, contains_energy, format_row, log

STEP_SECONDS, SALE_SECONDS, POWER_W = 60, 10, 360_000


def main(create_cluster: Callable[..., Cluster]) -> int:
    operator = Operator(create_cluster)
    cluster = operator.cluster
    cluster.add_sites({"north": ("north", 3), "south": ("south", 2)})
    start = int(operator.get_time()) + 20
    operator.submit_sale("sale", "south", start, SALE_SECONDS, POWER_W)
    operator.sleep_until(start - 3)
    cluster.cut_links(["south"], operator.nodes)
    operator.sleep_until(start + SALE_SECONDS + 15)
    operator.run("cluster", "backup", cluster.get_path("backup.zip"))
    cluster.restore_links()
    operator.wait_for_leases()
    time.sleep(12)
    if not IS_CONTROL:
        operator.step_clocks(STEP_SECONDS)
    time.sleep(8)
    log("before the restore:", format_row(operator.get_rows()["sale"]))
    operator.recover("restore", cluster.get_path("backup.zip"))
    operator.wait_for_leases()
    time.sleep(25)
    row, energy_wh = operator.get_rows()["sale"], operator.get_true_energy("south")
    log(f"after the restore: expected {energy_wh} Wh, actual {format_row(row)}; alarms: {operator.list_alarms()}")
    return int(not contains_energy(row, energy_wh))


run_case(main)
