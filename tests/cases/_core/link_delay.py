"""Delays the packets between the hosts of a harness.Cluster. Needs `cc` and /dev/net/tun."""
import os
import subprocess
from collections.abc import Sequence

from harness import Cluster, Host, SetupError


def start_emulator(cluster: Cluster) -> None:
    path = cluster.get_path("link_emulator")
    subprocess.run(["cc", "-O2", "-o", path, os.path.join(os.path.dirname(__file__), "link_emulator.c")], check=True)
    # Cluster.close ends every process in holders.
    emulator = cluster.holders["emulator"] = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    if not emulator.stdout.readline():
        raise SetupError("link_emulator cannot open /dev/net/tun")
    for name in os.listdir("/proc/sys/net/ipv4/conf"):
        with open(f"/proc/sys/net/ipv4/conf/{name}/rp_filter", "w") as file:
            file.write("0")
    cluster.run_ip("link set emulator txqueuelen 20000 up", "route add default dev emulator table 100")


def set_round_trip(cluster: Cluster, first_hosts: Sequence[Host], second_hosts: Sequence[Host], seconds: float) -> None:
    """Delays each direction between first_hosts and second_hosts by half of seconds, without loss."""
    if "emulator" not in cluster.holders:
        start_emulator(cluster)
    pairs = {pair for first in first_hosts for second in second_hosts if first != second
             for pair in ((first, second), (second, first))}
    indexes = {host: address.split(".")[2] for host, address in cluster.addresses.items()}
    stream = cluster.holders["emulator"].stdin
    stream.write("".join(f"{indexes[source]} {indexes[destination]} {seconds / 2} 0 0 0 0 0\n"
                         for source, destination in pairs).encode())
    stream.flush()
    cluster.run_ip(*(f"rule add priority 200 iif host{indexes[source]} to {cluster.addresses[destination]} lookup 100"
                     for source, destination in pairs))
