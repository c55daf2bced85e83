"""GRP6, docs/groups.md: orders of one scope never run together, so an outer order offsets only one at a time.

A token of 100 kW has an order of 10 kW for a region. An operator orders 70 kW of a group, and announces its replacement
by 60 kW. The offset never exceeds 60 kW. CONTROL=1 replaces the group's order at once.
"""

from pathlib import Path

from cluster import start_cluster
from traders import get_order_state, place_trader_order, start_restricted_fleet
from verdict import SetupError, WrongResultError, run_case


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        start_restricted_fleet(cluster)
        place_trader_order(cluster, "--power", "10kW", "--for", "10m")
        cluster.run_setup_command("orders", "place", "--scope", "north/g0", "--power", "70kW", "--for", "10m")
        if get_order_state(cluster, 1) != "active":
            raise SetupError("order 1 is not active beside the inner order of 70 kW")
        start = () if is_control else ("--start", "+1m")
        print(cluster.run_setup_command("orders", "place", "--scope", "north/g0", "--power", "60kW", "--for", "5m", *start))
        state = get_order_state(cluster, 1)
        description = f"order 1 offsets at most 60 kW: expected the state active, actual {state}"
        if state != "active":
            raise WrongResultError(description)
        return description


run_case(check_case)
