"""docs/openadr.md: an OpenADR report that may lack a call is ESTIMATED, with an alarm.

A backup holds a running call of 100 kW for 40 s. The utility raises its power to 400 kW, and the backup is restored
after the event's end. CONTROL=1 takes the backup after the modification.
"""

import time
from pathlib import Path

from cluster import start_cluster
from lab import CALL_MAPPINGS, compute_true_energy_wh, create_interval_event, list_report_intervals, sleep_until, start_inverters
from openadr import set_server_state, start_server
from verdict import WrongResultError, is_within_tolerance, run_case, wait_until


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        sites = start_inverters(cluster, 2)
        cluster.run_setup_command("openadr", "set", start_server(cluster, CALL_MAPPINGS))
        start_s = int(time.time()) + 5
        set_server_state(cluster, [create_interval_event("call", start_s, "DISPATCH_SETPOINT", [(40, 100)])])
        sleep_until(start_s + 5)
        if not is_control:
            cluster.run_setup_command("cluster", "backup", "backup.zip")
        set_server_state(cluster, [create_interval_event("call", start_s, "DISPATCH_SETPOINT", [(40, 400)])])
        sleep_until(start_s + 10)
        if is_control:
            cluster.run_setup_command("cluster", "backup", "backup.zip")
        sleep_until(start_s + 39)
        cluster.restore_backup("backup.zip")
        sleep_until(start_s + 55)
        has_alarm = "openadr_event_refused" in cluster.run_command("alarms").output
        wait_until(lambda: bool(list_report_intervals(cluster)), 90, "the server has a report")
        cluster.run_command("standby-calls", "list")
        intervals = list_report_intervals(cluster)
        reported_wh, is_estimated = sum(part[2] for part in intervals), any(part[3] for part in intervals)
        true_wh = compute_true_energy_wh(sites, start_s - 1, start_s + 75)
        description = f"reported {reported_wh:.0f} Wh, true {true_wh:.0f} Wh, {is_estimated=}, {has_alarm=}"
        if not is_within_tolerance(reported_wh, true_wh) and not is_estimated:
            raise WrongResultError(description)
        return description


run_case(check_case)
