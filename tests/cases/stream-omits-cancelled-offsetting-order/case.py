"""STR1, STR3: a trader's stream has each saved change of an order.

A token of 100 kW has a running order for a region. An operator's signal of 400 kW for a group cancels that order.
CONTROL=1 cancels it with `zephra orders cancel` instead.
"""

import json
import time
from pathlib import Path

from cluster import Cluster, JsonObject, start_cluster
from traders import TRADER_PROFILE, get_order_state, place_trader_order, start_restricted_fleet
from verdict import SetupError, WrongResultError, run_case, wait_until


def list_streamed_changes(cluster: Cluster) -> list[JsonObject]:
    lines = (cluster.directory / "watch.log").read_text().split("\n")[:-1]
    return [event["change"] for event in map(json.loads, lines) if "change" in event]


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        start_restricted_fleet(cluster)
        cluster.start_binary("watch", "zephra", "watch", "--events", "change", "--json", "--profile", TRADER_PROFILE)
        time.sleep(2)
        place_trader_order(cluster, "--power", "50kW", "--for", "10m")
        if is_control:
            cluster.run_setup_command("orders", "cancel", "1")
        else:
            print(cluster.run_setup_command("signals", "send", "--scope", "north/g0", "--power", "400kW"))
        if get_order_state(cluster, 1) != "cancelled":
            raise SetupError("order 1 is not cancelled")
        cluster.run_setup_command("orders", "place", "--scope", "north/g1", "--power", "10kW", "--for", "1m")
        wait_until(
            lambda: any(change.get("order_id") == 2 for change in list_streamed_changes(cluster)),
            20,
            "the stream has order 2",
        )
        operations = [change["operation"] for change in list_streamed_changes(cluster) if change.get("order_id") == 1]
        description = f"events of order 1: expected ['place_order', 'cancel_order'], actual {operations}"
        if operations != ["place_order", "cancel_order"]:
            raise WrongResultError(description)
        return description


run_case(check_case)
