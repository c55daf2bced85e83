"""docs/groups.md: sites under an inner target carry a schedule only as far as the others cannot. TRD11.

The fleet buys 700 kW, and south can charge with 500 kW. Each group of north has an order, of 600 kW in all, and north has
one of -900 kW, which no site is left to deliver. north must carry 200 kW. CONTROL=1 places no order for north.
"""

import time
from pathlib import Path

import four_groups
import grouped_fleet as fleet
from cluster import start_cluster
from verdict import WrongResultError, run_case

DURATION_S = 30


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        four_groups.start_fleet(cluster)
        start = int(time.time()) + 6
        end = start + DURATION_S
        fleet.submit_sale(cluster, "", -700_000, start, end)
        orders_w = {"north/a": 100_000, "north/b": 400_000, "north/c": 100_000} | ({} if is_control else {"north": -900_000})
        for scope, power_w in orders_w.items():
            fleet.place_order(cluster, scope, power_w, start, end)
        fleet.sleep_until(end + 14)
        spans = four_groups.read_spans(cluster)
        powers_kw = [four_groups.get_mean_kw(spans, group, start + 3, end - 1) for group in "abcd"]
        row = fleet.get_settlement_row(cluster, "schedule-1", start)
        description = f"expected -100 kW in all, actual {powers_kw}; the purchase has {row['metered_wh']} of {row['requested_wh']} Wh"
        if abs(sum(powers_kw) + 100) > 20:
            raise WrongResultError(description)
        return description


run_case(check_case)
