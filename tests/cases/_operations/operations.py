"""The operator's procedures on a cluster of tests/faultload/harness.py."""
import re
import subprocess
from collections.abc import Callable
from typing import Any

from harness import API_PORT, Cluster, wait_until


def start_fleet(create_cluster: Callable[..., Cluster], gateway_count: int = 0) -> Cluster:
    """Starts three voters, and two groups of two sites."""
    cluster = create_cluster(gateway_count=gateway_count)
    cluster.add_sites({"north": ("north", 2), "south": ("south", 2)})
    return cluster


def run_command(cluster: Cluster, *arguments: Any, check: bool = True) -> subprocess.CompletedProcess[str]:
    """Runs a command with --cluster, and then trusts the directory's ca.pem too."""
    result = cluster.run_cli(*arguments, "--cluster", cluster.get_path("cluster"), check=check)
    cluster.tls_context.load_verify_locations(cluster.get_path("cluster/ca.pem"))
    print(f"zephra {' '.join(map(str, arguments[:2]))}: exit code {result.returncode} {result.stderr.strip()}")
    return result


def replace_authority(cluster: Cluster, *options: str, check: bool = True) -> subprocess.CompletedProcess[str]:
    wait_until(lambda: sum("progress" in node for node in get_authority(cluster)["nodes"]) == len(cluster.voters + cluster.gateways), 10)
    return run_command(cluster, "authority", "replace", "--nodes", ",".join(map(str, cluster.voters + cluster.gateways)), *options, check=check)


def get_authority(cluster: Cluster) -> Any:
    return cluster.call_leader("GET", "/v1/authority")


def wait_for_switch(cluster: Cluster, pending_count: int = 0) -> None:
    wait_until(lambda: get_authority(cluster)["pending_site_count"] == pending_count, 60, f"{pending_count} pending sites")


def recover_cluster(cluster: Cluster, command: str, source: str) -> None:
    """Stops all nodes, and starts new ones at their addresses."""
    old_nodes = cluster.voters + cluster.gateways
    for node in old_nodes:
        if node in cluster.processes:
            cluster.stop_process(node)
    flags = [f"--{'voter' if node in cluster.voters else 'gateway'}={cluster.addresses[node]}:{API_PORT}" for node in old_nodes]
    run_command(cluster, "cluster", command, source, "--trust-site-keys", *flags)
    cluster.token = re.findall(r"token: (\S+)", open(cluster.get_path("cluster/operator.yaml")).read())[0]
    new_nodes = [max(old_nodes) + 1 + index for index in range(len(old_nodes))]
    cluster.voters, cluster.gateways = new_nodes[:len(cluster.voters)], new_nodes[len(cluster.voters):]
    for old_node, node in zip(old_nodes, new_nodes):
        cluster.holders[node], cluster.addresses[node] = cluster.holders[old_node], cluster.addresses[old_node]
        cluster.start_node(node)
    cluster.wait_for_leader()
