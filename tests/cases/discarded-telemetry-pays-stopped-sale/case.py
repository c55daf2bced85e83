"""South is stopped during its sale, beside a fleet purchase, so the sale is settled at zero. After force-recovery with
--discard-telemetry, the sites resend every reading, and the control state still has the stop and both trades. The sale
must not be paid.

CONTROL=1 omits --discard-telemetry. The second argument `restore` instead restores a backup from before the stops."""
import sys
import time
from collections.abc import Callable

from harness import Cluster, run_case
from operator_actions import IS_CONTROL, Operator, contains_energy, format_row, log

SALE_SECONDS = 20


def main(create_cluster: Callable[..., Cluster]) -> int:
    interval_end = (int(time.time()) // 300 + 2) * 300
    operator = Operator(create_cluster, int(interval_end - 50 - time.time()))
    cluster = operator.cluster
    cluster.add_sites({"north": ("north", 2), "south": ("south", 2)})
    start = interval_end - SALE_SECONDS - 5
    operator.submit_sale("sale", "south", start, SALE_SECONDS, 180_000)
    operator.submit_sale("purchase", "", start, SALE_SECONDS, -360_000)
    operator.run("cluster", "backup", cluster.get_path("backup.zip"))
    operator.run("stop", "--scope", "south", "--reason", "fire", quiet=True)
    operator.run("stop", "--scope", "north", "--reason", "fire", quiet=True)
    operator.sleep_until(interval_end + 50)
    before = operator.get_rows()
    if sys.argv[2:] == ["restore"]:
        operator.recover("restore", cluster.get_path("backup.zip"))
    else:
        operator.recover("force-recovery", cluster.get_path(f"cluster/node-{cluster.wait_for_leader()}/node.yaml"), *["--discard-telemetry"] * (not IS_CONTROL))
    operator.wait_for_leases()
    time.sleep(25)
    after = operator.get_rows()
    for name in before:
        log(f"{name}: before the recovery {format_row(before[name])}; after the recovery {format_row(after[name])}")
    log(f"true energy: south {operator.get_true_energy('south')} Wh, north {operator.get_true_energy('north')} Wh")
    if sys.argv[2:] == ["restore"]:  # The backup lacks the stops.
        return int(not contains_energy(after["sale"], 0))
    return int(abs(after["sale"]["metered_wh"]) > 50)


run_case(main)
