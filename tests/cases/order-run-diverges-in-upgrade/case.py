"""R4: a region's sale, another region's order and an opposite signal of the fleet run while one voter is upgraded.

The order exceeds the rated power, and the controllers of the first region restart, so both trades are short. The voters must not diverge.
With CONTROL=1, that voter restarts with the released program."""
import os
import signal
import sys
import time
from collections.abc import Callable

from harness import Cluster, format_time, run_case
from operations import start_fleet


def main(create_cluster: Callable[..., Cluster]) -> int:
    new_directory, sys.argv[1] = os.path.abspath(sys.argv[1]), os.environ["RELEASED_BINARY_DIRECTORY"]
    cluster = start_fleet(create_cluster)
    follower = next(node for node in cluster.voters if node != cluster.wait_for_leader())
    cluster.stop_process(follower, signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        cluster.upgraded_directories[follower] = new_directory
    cluster.start_node(follower)
    start = int(time.time()) + 3
    cluster.call_leader("POST", "/v1/schedules", {"region": "north", "reference": "sale", "intervals": [
        {"start": format_time(start), "end": format_time(start + 300), "power_w": 100_000}]})
    cluster.call_leader("POST", "/v1/orders", {"region": "south", "power_w": 600_000, "duration_ms": 300_000})
    for sequence in range(1, 19):
        cluster.call_leader("POST", "/v1/signals", {"power_w": -20_000 * (1 + sequence % 3), "timeout_ms": 10_000,
                                                    "source": "regulation", "sequence": sequence})
        if sequence == 6:
            cluster.stop_process("north", signal.SIGTERM)
        if sequence == 10:
            cluster.start_group("north")
        time.sleep(1)
    lines = [line for node in cluster.voters for line in open(cluster.get_path(f"{node}.log")) if "replicas have diverged" in line]
    alarms = [alarm["message"] for alarm in cluster.call_leader("GET", "/v1/alarms")["alarms"] if alarm["name"] == "replica_divergence"]
    print(f"log lines of a divergence: expected 0, actual {len(lines)}", *lines[:1], *alarms, sep="\n")
    return int(bool(lines or alarms))


if __name__ == "__main__":
    run_case(main)
