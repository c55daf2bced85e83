"""Twelve sites hold a commitment and its contingency, and almost no charge above their floors. The release for a call of 15 kWh
is in flight when the voters are separated for 3 s. No site is cut off, and no battery loses energy. The call must not release
much more than its energy (D5, E6).

CONTROL=1 separates the voters 3 s later, when the sites have the release.
"""
import os
import time
from collections.abc import Callable

import call_fleet
from harness import Cluster, SetupError, read_clock, run_case
from link_delay import set_round_trip

IS_CONTROL = os.environ.get("CONTROL") == "1"
ROUND_TRIP, COMMITMENT_WH = 0.3, 87_000


def main(create_cluster: Callable[..., Cluster]) -> int:
    cluster = create_cluster(voter_count=3)
    cluster.add_sites({region: (region, 3) for region in call_fleet.REGIONS}, capacity_wh=20_000, rated_power_w=200_000,
                      maker_wh=1000, client_wh=2000, charge_wh=12_560)
    cluster.set_commitment(COMMITMENT_WH)
    set_round_trip(cluster, cluster.voters, cluster.voters, ROUND_TRIP)
    time.sleep(3)
    leader = cluster.wait_for_leader()
    cluster.call_leader("POST", "/v1/standby-calls", {"power_w": 1_200_000, "duration_ms": 45_000})
    called_at = read_clock()
    time.sleep(1.5 * ROUND_TRIP + (3 if IS_CONTROL else 0))
    # The entry still reaches the followers, so any later leader commits it.
    cluster.cut_links([voter for voter in cluster.voters if voter != leader], cluster.voters, is_one_way=True)
    time.sleep(ROUND_TRIP)
    cluster.cut_links(cluster.voters, cluster.voters)
    time.sleep(3)
    restored_at = read_clock()
    cluster.restore_links()
    cluster.wait_for_leader()
    time.sleep(8)
    shares = [(record["t"], record["apply"]["share"]) for record in cluster.read_site_history()["north-0"] if "apply" in record]
    initial_wh = [share_wh for instant, share_wh in shares if instant < called_at][-1]
    was_in_time = any(called_at < instant < restored_at and share_wh < initial_wh for instant, share_wh in shares)
    if was_in_time != IS_CONTROL:
        raise SetupError(f"expected a release before the outage: {IS_CONTROL}; actual: {was_in_time}")
    call, fleet = call_fleet.list_calls(cluster)[0], cluster.get_fleet()
    print(f"the share of north-0 fell from {initial_wh} to {min(wh for instant, wh in shares if instant > called_at)} Wh;",
          {field: fleet[field] for field in ("active_commitment_wh", "granted_reserve_wh", "callable_wh")})
    print(f"expected: a release of at most 110% of {call['called_wh']} Wh; actual: {call['released_wh']} Wh")
    return int(call["released_wh"] > 1.1 * call["called_wh"])


run_case(main)
