"""The voters' clocks jump by 40 s, a backup is taken while clock_step is active, and the clocks are corrected. After a later
restore, with right clocks, calendar time is 40 s late, and the resent readings are stored 40 s early. Accepting the step
does not repair them, so a delivered sale is settled at zero.

CONTROL=1 takes the backup after the correction."""
import time
from collections.abc import Callable

from harness import Cluster, run_case, wait_until
from operator_actions import IS_CONTROL, Operator, contains_energy, format_row, log

STEP_SECONDS, SALE_SECONDS, POWER_W = 40, 20, 360_000


def main(create_cluster: Callable[..., Cluster]) -> int:
    operator = Operator(create_cluster)
    cluster = operator.cluster
    cluster.add_sites({"north": ("north", 2)})
    operator.skews = dict.fromkeys(operator.nodes, STEP_SECONDS)
    operator.reload_offsets()
    wait_until(lambda: "clock_step" in operator.list_alarms(), 30, "the alarm clock_step")
    start = int(operator.get_time()) + 50
    operator.submit_sale("sale", "north", start, SALE_SECONDS, POWER_W)
    if not IS_CONTROL:
        operator.run("cluster", "backup", cluster.get_path("backup.zip"))
    operator.skews = {}
    operator.reload_offsets()
    wait_until(lambda: "clock_step" not in operator.list_alarms(), 30, "the end of clock_step")
    time.sleep(12)  # A log entry then has the corrected step.
    if IS_CONTROL:
        operator.run("cluster", "backup", cluster.get_path("backup.zip"))
    operator.sleep_until(start + SALE_SECONDS + 45)
    log("before the restore:", format_row(operator.get_rows()["sale"]))
    operator.recover("restore", cluster.get_path("backup.zip"))
    operator.wait_for_leases()
    time.sleep(8)
    operator.run("clock")
    operator.run("clock", "accept", f"--step={STEP_SECONDS}s", check=False)
    time.sleep(22)
    row, energy_wh = operator.get_rows()["sale"], operator.get_true_energy("north")
    log(f"after the restore: expected {energy_wh} Wh, actual {format_row(row)}")
    return int(not contains_energy(row, energy_wh) or abs(row["metered_wh"] - energy_wh) > 0.05 * energy_wh)


run_case(main)
