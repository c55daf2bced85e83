"""A restore loses an accepted clock step of 60 s. The sites resend their readings from before the step, and these are dated
with it. A delivered sale is then settled at zero, and a sale that the step skipped is complete and paid.

CONTROL=1 takes the backup after the step. STEP_FIRST=1 accepts the step before both sales, so that the other one is delivered.
That leaves the same backup and the same readings."""
import os
import time
from collections.abc import Callable

from harness import Cluster, run_case
from operator_actions import IS_CONTROL, Operator, contains_energy, format_row, log

STEP_SECONDS, SALE_SECONDS, POWER_W = 60, 20, 360_000
IS_STEP_FIRST = os.environ.get("STEP_FIRST") == "1"


def main(create_cluster: Callable[..., Cluster]) -> int:
    operator = Operator(create_cluster)
    cluster = operator.cluster
    cluster.add_sites({"north": ("north", 2)})
    start = int(operator.get_time()) + 12
    operator.submit_sale("delivered", "north", start, SALE_SECONDS, POWER_W)
    operator.submit_sale("skipped", "north", start + STEP_SECONDS, SALE_SECONDS, POWER_W)
    if not IS_CONTROL:
        operator.run("cluster", "backup", cluster.get_path("backup.zip"))
    if not IS_STEP_FIRST:
        operator.sleep_until(start + SALE_SECONDS + 22)
    operator.step_clocks(STEP_SECONDS)
    operator.sleep_until(start + SALE_SECONDS + 32 + STEP_SECONDS)
    if IS_CONTROL:
        operator.run("cluster", "backup", cluster.get_path("backup.zip"))
    for name, row in operator.get_rows().items():
        log(f"before the restore, {name}: {format_row(row)}")
    operator.recover("restore", cluster.get_path("backup.zip"))
    operator.wait_for_leases()
    time.sleep(25)
    rows, true_energies = operator.get_rows(), {"delivered": operator.get_true_energy("north"), "skipped": 0}
    if IS_STEP_FIRST:
        true_energies = {"delivered": 0, "skipped": true_energies["delivered"]}
    for name, energy_wh in true_energies.items():
        log(f"after the restore, {name}: expected {energy_wh} Wh, actual {format_row(rows[name])}")
    log("alarms:", operator.list_alarms())
    return int(not all(contains_energy(rows[name], energy_wh) for name, energy_wh in true_energies.items()))


run_case(main)
