"""A site is cut off during a sale, and returns after the other site's readings have expired. An accepted clock step of 9 days
ends the time for which retention waits for a backlog.

CONTROL=1 keeps the default retention."""
import time
from collections.abc import Callable
from typing import Any

from harness import Cluster, format_time, run_case, wait_until
from operator_actions import IS_CONTROL, Operator, contains_energy, format_row, log

INTERVAL_SECONDS, STEP_SECONDS, SALE_SECONDS, POWER_W = 300, 9 * 86_400, 20, 360_000


def main(create_cluster: Callable[..., Cluster]) -> int:
    def create_with_retention(**options: Any) -> Cluster:
        cluster = create_cluster(**options)
        for node in [] if IS_CONTROL else cluster.voters:
            with open(cluster.get_path(f"cluster/node-{node}/node.yaml")) as file:
                text = file.read()
            with open(file.name, "w") as file:
                file.write(text.replace("readings: 168h0m0s", "readings: 1m"))
        return cluster

    operator = Operator(create_with_retention, offset=(INTERVAL_SECONDS - 60 - int(time.time())) % INTERVAL_SECONDS)
    cluster = operator.cluster
    cluster.add_sites({"near": ("north", 1), "late": ("north", 1)})
    start = int(operator.get_time()) + 12
    operator.submit_sale("sale", "north", start, SALE_SECONDS, POWER_W)
    operator.sleep_until(start + SALE_SECONDS / 2)
    cluster.cut_links(["late"], operator.nodes)
    operator.sleep_until(start - start % INTERVAL_SECONDS + INTERVAL_SECONDS + 40)
    period = f"from={format_time(start - 60)}&to={format_time(start + 60)}"

    def get_row() -> Any:
        return cluster.call_leader("GET", f"/v1/settlement?{period}")["rows"][0]

    log("during the cut:", format_row(get_row()))
    operator.step_clocks(STEP_SECONDS)
    if not IS_CONTROL:
        wait_until(lambda: not cluster.call_leader("GET", f"/v1/sites/near-0/readings?{period}")["readings"], 600, "the expiry", 2)
    cluster.restore_links()
    operator.wait_for_leases()
    time.sleep(40)
    row, energy_wh = get_row(), operator.get_true_energy("")
    log(f"after the backlog: expected {energy_wh} Wh, actual {format_row(row)}")
    return int(row["status"] == "incomplete" or not contains_energy(row, energy_wh) or abs(row["metered_wh"] - energy_wh) > 100)


run_case(main)
