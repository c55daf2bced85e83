"""200 announced calls start together, and 16 immediate ones arrive at their start, which the manual allows. No fault occurs.
Every voter must keep running, and the cluster must save a stop afterwards (P3, CALL2).

CONTROL=1 announces 184 calls, so that 200 are open. With SPLIT=1, all calls are immediate, and wait for the end of a split.
"""
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import call_fleet
from harness import Cluster, SetupError, format_time, run_case, wait_until

ANNOUNCED_COUNT, IMMEDIATE_COUNT = 184 if os.environ.get("CONTROL") == "1" else 200, 16
CALL = {"power_w": 2000, "duration_ms": 60_000}


def place_calls_at_start(cluster: Cluster) -> list[int]:
    leader, start = cluster.wait_for_leader(), time.time() + 15

    def place_immediate_call(_: int) -> int:
        cluster.send_request(leader, "GET", "/v1/cluster")  # Opens the connection of this thread.
        time.sleep(max(start - time.time(), 0))
        return cluster.send_request(leader, "POST", "/v1/standby-calls", CALL, os.urandom(8).hex())[0]

    with ThreadPoolExecutor(IMMEDIATE_COUNT) as pool:
        list(pool.map(lambda _: cluster.call_leader("POST", "/v1/standby-calls", {**CALL, "start": format_time(start)}),
                      range(ANNOUNCED_COUNT)))
        if time.time() > start - 1:
            raise SetupError(f"announcing {ANNOUNCED_COUNT} calls took more than 14 s")
        return list(pool.map(place_immediate_call, range(IMMEDIATE_COUNT)))


def place_calls_in_split(cluster: Cluster) -> None:
    cluster.cut_links(["north", "south"], cluster.voters)
    wait_until(lambda: cluster.get_fleet()["split"], 20, "a split")
    with ThreadPoolExecutor(IMMEDIATE_COUNT) as pool:
        list(pool.map(lambda _: cluster.call_leader("POST", "/v1/standby-calls", CALL), range(ANNOUNCED_COUNT + IMMEDIATE_COUNT)))
    cluster.restore_links()


def list_exited_voters(cluster: Cluster) -> list[int]:
    return [node for node in cluster.voters if cluster.processes[node].poll() is not None]


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster = call_fleet.start_fleet(create_cluster)
    call_fleet.require_callable_commitment(cluster)
    if os.environ.get("SPLIT") == "1":
        place_calls_in_split(cluster)
    else:
        print("statuses of the immediate calls:", place_calls_at_start(cluster))
    wait_until(lambda: list_exited_voters(cluster), 15)
    time.sleep(2)
    exited_voters = list_exited_voters(cluster)
    for node in exited_voters:
        cluster.start_node(node)
    time.sleep(8 * bool(exited_voters))
    print(f"expected: no voter exits; actual: {exited_voters} exited, and {list_exited_voters(cluster)} again after a restart")
    for node in cluster.voters:
        with open(cluster.get_path(f"{node}.log")) as log:
            print(f"voter {node}:", [line.strip() for line in log if "exceeds the limit" in line][-1:])
    status, response = cluster.send_request(cluster.find_leader() or 1, "POST", "/v1/stops", {"scope": "north", "reason": "test"}, "stop")
    print(f"expected: status 200 for a stop; actual: {status} {response.get('reason', '')}")
    return int(bool(exited_voters) or status != 200)


run_case(main)
