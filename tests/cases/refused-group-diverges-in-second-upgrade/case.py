"""R4: a6bdb883 refuses an order for a group. Before the next checkpoint, all voters run aedc7887, and one is upgraded again.

The voters must not diverge in the second upgrade. With CONTROL=1, the order names an unknown region."""
import os
import signal
import sys
import time
from collections.abc import Callable

from harness import Cluster, run_case
from operations import start_fleet


def upgrade_voters(cluster: Cluster, nodes: list[int], binary_directory: str) -> None:
    for node in nodes:
        cluster.stop_process(node, signal.SIGTERM)
    for node in nodes:
        cluster.upgraded_directories[node] = binary_directory
        cluster.start_node(node)
    time.sleep(8)


def count_divergences(cluster: Cluster) -> int:
    return sum("replicas have diverged" in line for node in cluster.voters for line in open(cluster.get_path(f"{node}.log")))


def main(create_cluster: Callable[..., Cluster]) -> int:
    new_directory, sys.argv[1] = os.path.abspath(sys.argv[1]), os.environ["EARLIER_BINARY_DIRECTORY"]
    cluster = start_fleet(create_cluster)
    scope = "nowhere" if os.environ.get("CONTROL") else "north/feeder-7"
    print(cluster.send_request(cluster.wait_for_leader(), "POST", "/v1/orders", {"region": scope, "power_w": 1000}))
    upgrade_voters(cluster, cluster.voters, os.path.abspath(os.environ["RELEASED_BINARY_DIRECTORY"]))
    if count_divergences(cluster):
        return 2
    upgrade_voters(cluster, cluster.voters[:1], new_directory)
    print(f"log lines of a divergence: expected 0, actual {count_divergences(cluster)}")
    return int(count_divergences(cluster) > 0)


if __name__ == "__main__":
    run_case(main)
