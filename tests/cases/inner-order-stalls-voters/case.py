"""G3, STP9, OVL2: no request delays a stop.

A token with a maximum power has ORDER_COUNT consecutive orders of 15 minutes for a region; 1,000 may be open. An operator
places one order for a group, and 0.2 s later stops the fleet. CONTROL=1 gives the token no maximum power.
"""

import os
import threading
import time
from pathlib import Path

from cluster import format_time, start_cluster
from traders import TRADER_PROFILE, start_restricted_fleet
from verdict import SetupError, WrongResultError, run_case

ORDER_COUNT = int(os.environ.get("ORDER_COUNT", "960"))
ORDER_DURATION_S, MAX_STOP_DURATION_S = 900, 3
EXIT_UNKNOWN_OUTCOME = 3


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        start_restricted_fleet(cluster)
        cluster.run_setup_command("tokens", "create", "other", "--role", "trader", "--output", "other.yaml")
        token, now = cluster.read_token("other.yaml" if is_control else TRADER_PROFILE), time.time()
        for index in range(1, ORDER_COUNT + 1):
            start = format_time(now + ORDER_DURATION_S * index)
            order = {"power_w": 1000 + index, "region": "north", "start": start, "duration_ms": ORDER_DURATION_S * 1000}
            status, body = cluster.send_request("POST", "/v1/orders", order, token=token)
            if status != 200:
                raise SetupError(f"order {index} has the status {status}: {body}")
        arguments = ("orders", "place", "--scope", "north/g0", "--power", "10kW")
        sender = threading.Thread(target=cluster.run_command, args=arguments)
        sender.start()
        time.sleep(0.2)
        start_s = time.monotonic()
        arguments = ("stop", "--reason", "test", "--idempotency-key", "stop", "--wait", "0s")
        exit_code = EXIT_UNKNOWN_OUTCOME
        while exit_code == EXIT_UNKNOWN_OUTCOME and time.monotonic() - start_s < 120:
            exit_code = cluster.run_command(*arguments, is_logged=False).exit_code
            print(f"zephra stop: exit code {exit_code} after {time.monotonic() - start_s:.1f} s")
        duration_s = time.monotonic() - start_s
        sender.join()
        description = f"expected a saved stop within {MAX_STOP_DURATION_S} s, actual {duration_s:.1f} s"
        if duration_s > MAX_STOP_DURATION_S:
            raise WrongResultError(description)
        return description


run_case(check_case)
