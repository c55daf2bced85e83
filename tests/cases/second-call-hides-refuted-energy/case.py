"""docs/standby-calls.md: if a frozen site returns in time, the call runs on or catches up for the energy that it has lacked.

Half of the controllers freeze for 17 s under an order of 1,600 kW. 8 s later the order is cancelled and a call of 100 kW
starts. A second call follows 5.5 s later, before they return. CONTROL=1 places no second call.
"""

import signal
import time
from pathlib import Path

import four_groups
import grouped_fleet as fleet
from cluster import start_cluster
from verdict import WrongResultError, run_case, wait_until


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        four_groups.start_fleet(cluster)
        cluster.run_setup_command("settings", "set", "--contingency", "none")
        cluster.run_setup_command("commitment", "set", "600kWh")
        time.sleep(3)
        cluster.run_setup_command("orders", "place", "--power=1600kW", "--for", "2m")
        time.sleep(4)
        for group in "cd":
            cluster.processes[group].send_signal(signal.SIGSTOP)
        start = time.time() + 8
        fleet.sleep_until(start - 0.3)
        cluster.run_command("orders", "cancel", "1", is_logged=False)
        called_kws = 0
        for offset_s, power_kw, duration_s in [(0, 100, 45), (5.5, 50, 15)][: 1 if is_control else 2]:
            fleet.sleep_until(start + offset_s)
            fleet.save_change(cluster, "POST", "/v1/standby-calls", {"power_w": power_kw * 1000, "duration_ms": duration_s * 1000})
            called_kws += power_kw * duration_s
        fleet.sleep_until(start + 9)
        for group in "cd":
            cluster.processes[group].send_signal(signal.SIGCONT)
        list_calls = lambda: cluster.get_json("/v1/standby-calls")["calls"]
        wait_until(lambda: all(call["metered"] for call in list_calls()), 90, "the calls are metered")
        spans = four_groups.read_spans(cluster)
        powers_kw = [four_groups.get_mean_kw(spans, "abcd", start + index / 2, start + index / 2 + 0.5) for index in range(120)]
        print(powers_kw[1::4], list_calls(), cluster.run_command("alarms", is_logged=False).output, sep="\n")
        fraction = sum(max(power, 0) for power in powers_kw) / 2 / called_kws
        description = f"the fleet discharged {fraction:.1%} of the called energy, not counting its import"
        if fraction < 0.97:
            raise WrongResultError(description)
        return description


run_case(check_case)
