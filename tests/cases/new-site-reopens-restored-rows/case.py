"""After a finished recovery, a new site is imported before its controller is installed. It never had a lease, and is added
after `commitment set`, so it counts as new. The complete settlement of the lost period must not change.

CONTROL=1 imports no site."""
import calendar
import time
from collections.abc import Callable

from harness import Cluster, run_case
from operator_actions import IS_CONTROL, Operator, format_row, log


def main(create_cluster: Callable[..., Cluster]) -> int:
    month_end = calendar.timegm((2027, 2, 1, 0, 0, 0))
    operator = Operator(create_cluster, int(month_end - 50 - time.time()))
    cluster = operator.cluster
    cluster.add_sites({"north": ("north", 2)})
    operator.submit_sale("sale", "north", month_end - 30, 15, 360_000)
    operator.run("cluster", "backup", cluster.get_path("backup.zip"))
    operator.sleep_until(month_end - 10)
    operator.recover("restore", cluster.get_path("backup.zip"))
    operator.wait_for_leases()
    time.sleep(5)
    operator.run("commitment", "set", "0kWh")
    operator.sleep_until(month_end + 50)
    log("before the import:", format_row(before := operator.get_rows()["sale"]))
    if not IS_CONTROL:
        cluster.call_leader("POST", "/v1/sites", {"sites": [cluster.sites["north-0"] | {"id": "planned"}]})
    time.sleep(12)
    log("after the import:", format_row(after := operator.get_rows()["sale"]))
    operator.run("settlement", "show", "schedule-1", "--by", "site")
    statuses = {row["status"] for row in operator.get_json("settlement", "show", "schedule-1", "--by", "site")["sites"]}
    operator.sleep_until(month_end + 345)
    log("after the next interval:", format_row(last := operator.get_rows()["sale"]))
    operator.run("settlement", "close", "2027-01", check=False)
    return int(not before == after == last or statuses != {"complete"})


run_case(main)
