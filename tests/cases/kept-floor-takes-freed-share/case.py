"""Two regions of 10 sites hold 3 MWh. The client reserves of the north fall from 300 to 100 kWh, and that lowering is in flight
when an outage separates the voters and cuts off the south. The voters' links return, so the north keeps its reserves (E5).
An order for 200 kW runs. After the south's expiry, the energy that the north keeps for its clients must go to no share: no site
may get a floor above its usable capacity, and the fleet may not charge for shares that it cannot count (E1, E7, D1).

CONTROL=1 starts the outage after the lowering is saved.
"""
import os
import threading
import time
from collections.abc import Callable
from typing import Any

import call_fleet
from harness import Cluster, SetupError, compute_battery_power, read_clock, run_case, wait_until
from link_delay import set_round_trip

IS_CONTROL = os.environ.get("CONTROL") == "1"
ROUND_TRIP, MAX_ATTEMPT_COUNT = 0.3, 6
RESERVE_WH, LOWER_RESERVE_WH, USABLE_WH, ORDER_W = 300_000, 100_000, 594_000, 200_000


def list_north_envelopes(cluster: Cluster) -> list[Any]:
    history = cluster.read_site_history()
    return [next(record["apply"] for record in reversed(history[site]) if "apply" in record) for site in cluster.groups["north"]]


def set_north_reserves(cluster: Cluster, leader: int, reserve_wh: int) -> None:
    reserves = [{"site_id": site, "client_reserve_wh": reserve_wh} for site in cluster.groups["north"]]
    cluster.send_request(leader, "POST", "/v1/client-reserves", {"reserves": reserves})


def lower_during_outage(cluster: Cluster) -> bool:
    """Returns True if the lowering was committed by a later term, or with IS_CONTROL before the outage."""
    leader = cluster.wait_for_leader()
    set_north_reserves(cluster, leader, RESERVE_WH + 1)
    time.sleep(1)
    started_at = read_clock()
    set_north_reserves(cluster, leader, RESERVE_WH)
    latency = read_clock() - started_at
    client = threading.Thread(target=set_north_reserves, args=(cluster, leader, LOWER_RESERVE_WH))
    client.start()
    time.sleep(3 if IS_CONTROL else latency - ROUND_TRIP / 2)
    # The entry still reaches the followers, so any later leader commits it.
    voter_links = cluster.cut_links([voter for voter in cluster.voters if voter != leader], cluster.voters, is_one_way=True)
    time.sleep(ROUND_TRIP)
    voter_links |= cluster.cut_links(cluster.voters, cluster.voters)
    cluster.cut_links(["south"], cluster.voters)
    time.sleep(5)
    restored_at = read_clock()
    cluster.restore_links(voter_links)
    client.join()
    cluster.wait_for_leader()
    time.sleep(4)
    print(f"a lowering takes {latency:.2f} s; north-0 enforces {list_north_envelopes(cluster)[0]}")
    history = cluster.read_site_history()["north-0"]
    is_late = any(record["apply"].get("saved", record["apply"])["client"] == LOWER_RESERVE_WH
                  for record in history if "apply" in record and record["t"] > restored_at)
    was_in_time = any(record["apply"]["client"] == LOWER_RESERVE_WH
                      for record in history if "apply" in record and started_at < record["t"] < restored_at)
    return was_in_time if IS_CONTROL else is_late and not was_in_time


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster = create_cluster(voter_count=3)
    cluster.add_sites({"north": ("north", 10), "south": ("south", 10)}, client_wh=RESERVE_WH, charge_wh=480_000)
    cluster.call_leader("PATCH", "/v1/settings", {"contingency": {"mode": "none"}})
    cluster.set_commitment(3_000_000)
    set_round_trip(cluster, cluster.voters, cluster.voters, ROUND_TRIP)
    time.sleep(3)
    for _ in range(MAX_ATTEMPT_COUNT):
        if lower_during_outage(cluster):
            break
        cluster.restore_links()
        wait_until(lambda: cluster.get_fleet()["reachable_count"] == len(cluster.sites), 40, "contact with all sites")
    else:
        raise SetupError(f"no lowering was in flight in {MAX_ATTEMPT_COUNT} attempts")
    cluster.call_leader("POST", "/v1/orders", {"power_w": ORDER_W})
    wait_until(lambda: "site_offline" in call_fleet.list_alarm_names(cluster), 80, "the expiry of the south", interval=1)
    for _ in range(4):
        time.sleep(5)
        fleet, power_w = cluster.get_fleet(), compute_battery_power(cluster.read_site_history(), read_clock() - 0.5)
        floor_wh = max(envelope["client"] + envelope["share"] for envelope in list_north_envelopes(cluster))
        print(f"highest floor {floor_wh} Wh, true power {power_w} W,",
              {field: fleet[field] for field in ("granted_reserve_wh", "confirmed_reserve_wh", "charge_wh")},
              "alarms:", call_fleet.list_alarm_names(cluster))
    print(f"expected: floors of at most {USABLE_WH} Wh; actual: {floor_wh} Wh, at {power_w} W under an order for {ORDER_W} W")
    return int(floor_wh > USABLE_WH)


run_case(main)
