"""docs/power-limits.md: `zephra limits release SITE` stops counting a held site that has no lease.

A site with a part of an offline call falls silent, and is moved into a group with a limit of 200 kW. It is held at its
rated power until its part ends, so the group's order gets 0 W. The operator releases it. CONTROL=1 places the call without
an offline duration, so that the move finishes at once.
"""

import signal
import time
from pathlib import Path

from cluster import start_cluster
from verdict import WrongResultError, is_within_tolerance, run_case, wait_until

ORDER_POWER_W = 150_000


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        paths_by_site = {"site-1": "north/limited", "site-2": "south", "site-3": "south", "site-4": "south"}
        cluster.import_sites(paths_by_site | {"moved": "north/other"})
        cluster.start_sites(list(paths_by_site))
        cluster.start_sites(["moved"], name="moved-site")
        offline_options = () if is_control else ("--offline-duration", "1h")
        cluster.run_setup_command("standby-calls", "place", "--power", "200kW", "--for", "1h", *offline_options)
        cluster.run_setup_command("limits", "set", "feeder", "--scope", "north/limited", "--discharge", "200kW")
        order_options = ("--scope", "north/limited", "--power", f"{ORDER_POWER_W}W", "--for", "1h")
        cluster.run_setup_command("orders", "place", *order_options)
        time.sleep(8)
        cluster.processes["moved-site"].send_signal(signal.SIGSTOP)
        wait_until(lambda: cluster.get_json("/v1/sites/moved")["lease"] == "expired", 90, "the lease has expired")
        cluster.run_setup_command("groups", "set", "limited", "moved")
        cluster.run_command("limits", "show", "feeder")
        result = cluster.run_command("limits", "release", "moved")
        time.sleep(8)
        power_w = cluster.get_json("/v1/limits/feeder")["power_w"]
        description = f"the release exited with {result.exit_code}; expected {ORDER_POWER_W} W, actual {power_w} W"
        if not is_within_tolerance(power_w, ORDER_POWER_W):
            raise WrongResultError(description)
        return description


run_case(check_case)
