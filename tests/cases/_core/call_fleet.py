"""A fleet of 12 sites that holds a commitment of 120 kWh, and almost no charge above its floors."""
from collections.abc import Callable
from typing import Any

from harness import Cluster, SetupError, compute_battery_energy, parse_time, wait_until

REGIONS = ["north", "south", "east", "west"]
COMMITMENT_WH = 120_000


def start_fleet(create_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = create_cluster(voter_count=3)
    cluster.add_sites({region: (region, 3) for region in REGIONS}, capacity_wh=20_000, rated_power_w=200_000,
                      maker_wh=1000, client_wh=2000, charge_wh=12_560)
    cluster.call_leader("PATCH", "/v1/settings", {"contingency": {"mode": "none"}})
    cluster.set_commitment(COMMITMENT_WH)
    return cluster


def require_callable_commitment(cluster: Cluster) -> None:
    fleet = cluster.get_fleet()
    if fleet["split"] or fleet["callable_wh"] < COMMITMENT_WH or fleet["leased_count"] < len(cluster.sites):
        raise SetupError(f"expected a leased fleet with {COMMITMENT_WH} Wh callable and no split, got {fleet}")


def list_calls(cluster: Cluster) -> list[Any]:
    return sorted(cluster.call_leader("GET", "/v1/standby-calls")["calls"], key=lambda call: call["id"])


def list_alarm_names(cluster: Cluster) -> list[str]:
    return [alarm["name"] for alarm in cluster.call_leader("GET", "/v1/alarms")["alarms"] or []]


def wait_for_metered_calls(cluster: Cluster) -> list[Any]:
    wait_until(lambda: all(call["metered"] for call in list_calls(cluster)), 120, "the metered calls", interval=1)
    return list_calls(cluster)


def compute_true_energy(cluster: Cluster, call: Any, wall_offset: float) -> float:
    """Returns the batteries' energy in Wh from the start to the end of call. wall_offset is Unix time less read_clock()."""
    start, end = (parse_time(call[field]) - wall_offset for field in ("start", "end"))
    return compute_battery_energy(cluster.read_site_history(), start, end)
