"""A voter from an earlier copy of the cluster directory joins in phase switching, and becomes the leader.

docs/authority.md prescribes a repetition of `authority replace`, which must succeed. The status must show the replacement
meanwhile. With CONTROL=1, another voter leads."""
import os
import shutil
from collections.abc import Callable

from harness import API_PORT, Cluster, run_case, wait_until
from operations import get_authority, replace_authority, start_fleet, wait_for_switch

NEW_VOTER = 4


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster = start_fleet(create_cluster)
    earlier_copy = shutil.copytree(cluster.get_path("cluster"), cluster.get_path("earlier"), ignore=shutil.ignore_patterns("data"))
    cluster.stop_process("south")
    replace_authority(cluster)
    wait_for_switch(cluster, pending_count=2)
    cluster.run_cli("cluster", "add", "--cluster", earlier_copy, "--profile", f"{earlier_copy}/operator.yaml",
                    "--voter", f"{cluster.add_host(NEW_VOTER)}:{API_PORT}")
    shutil.copytree(f"{earlier_copy}/node-{NEW_VOTER}", cluster.get_path(f"cluster/node-{NEW_VOTER}"))
    cluster.start_node(NEW_VOTER)
    cluster.voters.append(NEW_VOTER)
    wait_until(lambda: [member["state"] for member in cluster.call_leader("GET", "/v1/cluster")["members"]] == ["voter"] * NEW_VOTER, 40,
               "the promotion of the new voter")
    leader = 1 if os.environ.get("CONTROL") else NEW_VOTER
    wait_until(lambda: cluster.call_leader("PUT", f"/v1/cluster/leader/{leader}") and cluster.wait_for_leader() == leader, 20, "the new leader")
    status = get_authority(cluster)
    actual = status["phase"], status["pending_site_count"] >= 2
    print(f"phase, and whether the stopped sites are pending: expected {('switching', True)}, actual {actual}")
    result = replace_authority(cluster, "--wait", "10s", check=False)
    return int(actual != ("switching", True) or result.returncode != 0)


if __name__ == "__main__":
    run_case(main)
