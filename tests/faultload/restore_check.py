"""Restores a backup or a voter's data of one release with another, beside running sites of the first.
Usage: restore_check.py OLD_BIN_DIRECTORY NEW_BIN_DIRECTORY restore|force-recovery"""
import random
import re
import shutil
import sys
import threading
import time
import types
from collections.abc import Callable
from typing import Any

from harness import API_PORT, Cluster, format_time, run_case, wait_until
from load import CAPACITY_WH, RATED_POWER_W, REGIONS, Run


def read_state(cluster: Cluster, period: str) -> dict[str, Any]:
    """Returns the facts that a recovery must keep."""
    sites = cluster.call_leader("GET", "/v1/sites?limit=10000")["sites"]
    return {
        "commitment": {cluster.get_fleet()["settings"]["commitment_wh"]},
        "reserves": {(site["id"], site["region"], site["capacity_wh"], site["regular_reserve_wh"]) for site in sites},
        "audit": {(item.get("idempotency_key"), item.get("site_id"), item["outcome"])
                  for item in cluster.call_leader("GET", "/v1/audit?limit=10000")["records"]},
        "orders": {(order["id"], order["requested_w"], order["actor"]) for order in cluster.call_leader("GET", "/v1/orders?ended_count=10000")["orders"]},
        "settlement": {(row["trade"], row["requested_wh"], row["metered_wh"])
                       for row in cluster.call_leader("GET", f"/v1/settlement?{period}")["rows"] if row["status"] == "complete"},
        "readings": {(site["id"], run["boot_id"], run["first_sequence"] + offset, values) for site in sites
                     for run in cluster.call_leader("GET", f"/v1/meter-data?site={site['id']}")["sites"][0]["runs"]
                     for offset, values in enumerate(zip(run["charge_wh"], run["charged_wh"], run["discharged_wh"]))}}


def main(create_cluster: Callable[..., Cluster]) -> int:
    new_directory, command = sys.argv[2:4]
    random.seed(1)
    cluster = create_cluster()
    cluster.add_sites({region: (region, 4) for region in REGIONS}, CAPACITY_WH, RATED_POWER_W, 1000, 3000, 12_000)
    cluster.set_commitment(len(cluster.sites) * CAPACITY_WH // 5)
    period = f"from={format_time(time.time() - 600)}&to={format_time(time.time() + 3600)}"
    run = Run(cluster, types.SimpleNamespace())
    for action in ((run.change_reserves, 0.1), (run.place_order, 2), (run.submit_schedule, 5), (run.change_commitment, 5)):
        threading.Thread(target=run.run_worker, args=action, daemon=True).start()
    time.sleep(40)
    run.stopped.set()
    time.sleep(12)
    before = read_state(cluster, period)
    cluster.run_cli("cluster", "backup", cluster.get_path("backup.zip"))
    old_voters, leader = cluster.voters, cluster.wait_for_leader()
    for node in old_voters:
        cluster.stop_process(node)
    source = cluster.get_path("backup.zip")
    if command == "force-recovery":
        source = shutil.copytree(cluster.get_path(f"cluster/node-{leader}"), cluster.get_path("survivor")) + "/node.yaml"
    cluster.upgraded_directories["cli"] = new_directory
    cluster.run_cli("cluster", command, source, "--cluster", cluster.get_path("cluster"), "--trust-site-keys",
                    "--voter", ",".join(f"{cluster.addresses[node]}:{API_PORT}" for node in old_voters))
    cluster.token = re.search(r"token: (\S+)", open(cluster.get_path("cluster/operator.yaml")).read()).group(1)
    cluster.voters = [node + len(old_voters) for node in old_voters]
    for old_node, node in zip(old_voters, cluster.voters):
        cluster.holders[node], cluster.addresses[node] = cluster.holders[old_node], cluster.addresses[old_node]
        cluster.upgraded_directories[node] = new_directory
        cluster.start_node(node)
    wait_until(lambda: cluster.get_fleet()["reachable_count"] == cluster.get_fleet()["leased_count"] == len(cluster.sites), 60,
               "a lease at every site")
    time.sleep(5)
    after = read_state(cluster, period)
    for name, facts in before.items():
        print(f"{len(facts - after[name]):5} of {len(facts):7} lost: {name}", *sorted(facts - after[name], key=str)[:3])
    return int(any(not facts or facts - after[name] for name, facts in before.items()))


if __name__ == "__main__":
    run_case(main)
