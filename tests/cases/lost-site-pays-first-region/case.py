"""The link between the control leader and one voter fails, so that voter's telemetry gets ahead of its control log. Two sites
are added to south, and run an order there. After force-recovery from that voter, their readings are under lost-... sites of
the first region, and north's sale is credited with them.

CONTROL=1 omits the failure of the link. With the second argument `add`, the sites are added again before the check."""
import csv
import sys
import time
from collections.abc import Callable

from harness import Cluster, SetupError, run_case
from operator_actions import IS_CONTROL, Operator, contains_energy, format_row, log

SALE_SECONDS = 20


def main(create_cluster: Callable[..., Cluster]) -> int:
    operator = Operator(create_cluster)
    cluster = operator.cluster
    cluster.add_sites({"north": ("north", 2), "south": ("south", 1)})
    leader, survivor = 2, 3
    operator.restart_host(leader)  # Another voter then leads the telemetry log.
    cluster.call_leader("PUT", f"/v1/cluster/leader/{leader}")
    links = cluster.cut_links([leader], [survivor])
    time.sleep(10)
    if cluster.wait_for_leader() != leader:  # The control leader resigns if it is cut off from the telemetry leader.
        survivor = 1
    cluster.restore_links(links)
    time.sleep(8)
    cluster.call_leader("PUT", f"/v1/cluster/leader/{leader}")
    start = int(operator.get_time()) + 25
    operator.submit_sale("sale", "north", start, SALE_SECONDS, 90_000)
    time.sleep(1)
    if not IS_CONTROL:
        cluster.cut_links([leader], [survivor])
    cluster.add_sites({"south2": ("south", 2)})
    cluster.call_leader("POST", "/v1/orders", {"region": "south", "power_w": 700_000, "duration_ms": 60_000})
    operator.sleep_until(start + SALE_SECONDS + 22)
    log("before the recovery:", format_row(operator.get_rows()["sale"]))
    for node in operator.nodes:
        cluster.stop_process(node)
    cluster.restore_links()
    operator.recover("force-recovery", cluster.get_path(f"cluster/node-{survivor}/node.yaml"))
    operator.wait_for_leases(3)
    time.sleep(10)
    if not IS_CONTROL and operator.run("sites", "show", "south2-0", check=False, quiet=True).returncode == 0:
        raise SetupError("the survivor's control log has the added sites, because the leader changed; repeat the case")
    if sys.argv[2:] == ["add"]:
        operator.run("settlement", "show", "schedule-1", "--by", "site")
        cluster.call_leader("POST", "/v1/sites", {"sites": [cluster.sites[site] for site in cluster.groups["south2"]]})
        cluster.stop_process("south2")
        operator.enroll_group("south2")
        operator.wait_for_leases()
        time.sleep(20)
        operator.run("export", "readings", "--output", cluster.get_path("readings.csv"))
        with open(cluster.get_path("readings.csv")) as file:
            identities = [(row["boot_id"], row["sequence"]) for row in csv.DictReader(file)]
        log(f"after the recovery, the export has {len(identities)} rows of {len(set(identities))} readings")
    operator.run("settlement", "show", "schedule-1", "--by", "site")
    row, energy_wh = operator.get_rows()["sale"], operator.get_true_energy("north")
    log(f"after the recovery: expected {energy_wh} Wh, actual {format_row(row)}; the fleet's true energy is {operator.get_true_energy('')} Wh")
    return int(not contains_energy(row, energy_wh))


run_case(main)
