"""Starts the nodes of a harness.Cluster with a wrong wall clock."""
import os

from harness import Cluster


def start_node_with_offset(cluster: Cluster, node: int, offset: str) -> None:
    """Is Cluster.start_node with offset, a duration such as "-3h", added to the node's wall clock."""
    offset_path = cluster.get_path(f"clock-offset-{node}")
    with open(offset_path, "w") as file:
        file.write(offset)
    cluster.start_process(node, [cluster.get_binary_path(node, "zephra"), "center", "--clock-offset-file", offset_path,
                                 "--config", cluster.get_path(f"cluster/node-{node}/node.yaml")],
                          {"RUNTIME_DIRECTORY": os.path.join(cluster.witness_directory, str(node))})
