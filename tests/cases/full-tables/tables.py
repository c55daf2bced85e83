"""The requests that fill each table to its documented maximum. Each function takes the time at which it starts."""

import hashlib
import json
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from cluster import format_time

Request = tuple[str, str, Any]

TRADED_GROUP_COUNT, RUNNING_SITE_COUNT = 500, 1000
# Each idle site lies in three nested groups of its own.
IDLE_SITE_COUNT = (65_535 - TRADED_GROUP_COUNT) // 3
# All 256 groups with prices need about 25 GB of memory for the three voters.
PRICED_GROUP_COUNT = int(os.environ.get("PRICED_GROUP_COUNT", "256"))
HOUR_S, DAY_S = 3600, 86_400


def get_group(index: int) -> str:
    return f"region-{index % 5}/feeder-{index % TRADED_GROUP_COUNT}"


def get_next_hour(now: float) -> int:
    return (int(now) // HOUR_S + 2) * HOUR_S


def list_site_paths() -> dict[str, str]:
    running = {f"site-{index}": get_group(index) for index in range(RUNNING_SITE_COUNT)}
    return running | {f"idle-{index}": f"idle-{index % 251}/a{index}/b/c" for index in range(IDLE_SITE_COUNT)}


def list_tokens(_now: float) -> Iterator[Request]:
    site_ids = [f"idle-{index}" for index in range(1000)]
    for index in range(995):
        digest = hashlib.sha256(os.urandom(16)).hexdigest()
        yield "POST", "/v1/tokens", {"name": f"portal-{index}", "role": "client", "site_ids": site_ids, "sha256": digest}


def list_tariffs(_now: float) -> Iterator[Request]:
    tariff = json.loads((Path(__file__).parents[3] / "examples/tariff.json").read_text())
    for index in range(1000):
        yield "PUT", f"/v1/tariffs/rate-{index}", tariff


def list_prices(now: float) -> Iterator[Request]:
    end, prices = (int(now) // DAY_S + 2) * DAY_S, [30.25 + hour % 24 for hour in range(200 * 24)]
    for part in range(4, 0, -1):
        for market in ({}, {"market": "real_time"}):
            for group in range(PRICED_GROUP_COUNT):
                body = {"start": format_time(end - part * 200 * DAY_S), "interval_minutes": 60, "prices_per_mwh": prices}
                yield "PATCH", "/v1/prices/" + get_group(group).replace("/", "%2F"), body | market


def list_closed_orders(_now: float) -> Iterator[Request]:
    for index in range(10_000):
        yield "POST", "/v1/orders", {"power_w": 1000 + index, "duration_ms": 1000}


def list_results(_now: float) -> Iterator[Request]:
    for index in range(70_000):
        reserve = {"site_id": f"idle-{index % IDLE_SITE_COUNT}", "client_reserve_wh": 61_000 + index}
        yield "POST", "/v1/client-reserves", {"reserves": [reserve]}


def list_stops(_now: float) -> Iterator[Request]:
    for index in range(15_000):
        yield "POST", "/v1/stops", {"reason": "maintenance", "scope": f"site:idle-{index}"}


def list_limits(now: float) -> Iterator[Request]:
    start = get_next_hour(now)
    steps = [
        {"start": format_time(start + 300 * step), "end": format_time(start + 300 * step + 300),
         "discharge_w": 400_000 + 1000 * (step % 7)}
        for step in range(4032)
    ]
    for index in range(19_752):
        yield "PUT", f"/v1/limits/connection-{index}", {"scope": f"site:idle-{index}", "discharge_w": 200_000}
    for index in range(248):
        body = {"scope": get_group(100 + index), "steps": steps, "default": {"discharge_w": 400_000}}
        yield "PUT", f"/v1/limits/feeder-{index}", body


def list_awards(now: float) -> Iterator[Request]:
    end = format_time(get_next_hour(now) + HOUR_S)
    interval = {"start": format_time(now + 120), "end": end, "up_w": 20_000, "down_w": 20_000}
    for index in range(50):
        body = {"name": f"award-{index}", "scope": get_group(index), "duration_ms": 600_000, "intervals": [interval]}
        yield "POST", "/v1/awards", body


def list_schedules(now: float) -> Iterator[Request]:
    start = get_next_hour(now)
    for index in range(200):
        intervals = [
            {"start": format_time(start + 900 * part), "end": format_time(start + 900 * part + 900),
             "power_w": 1000 * (1 + part % 2)}
            for part in range(index, index + 20)
        ]
        yield "POST", "/v1/schedules", {"reference": f"sale-{index}", "intervals": intervals}


def list_raises(now: float) -> Iterator[Request]:
    start = get_next_hour(now)
    for index in range(32):
        times = {"ready_by": format_time(start + index * HOUR_S), "until": format_time(start + 29 * DAY_S)}
        yield "POST", "/v1/reserve-raises", {"reserve_percent": 11, "region": f"region-{index % 5}"} | times


def list_calls(now: float) -> Iterator[Request]:
    for index in range(200):
        start = format_time(get_next_hour(now) + 2 * HOUR_S + 600 * index)
        yield "POST", "/v1/standby-calls", {"power_w": 100_000, "duration_ms": 60_000, "start": start}


def list_future_orders(now: float) -> Iterator[Request]:
    for index in range(990):
        start = format_time(now + 40 + index)
        yield "POST", "/v1/orders", {"region": get_group(index), "power_w": 10_000, "duration_ms": 3_600_000, "start": start}


# Each table has the number of its concurrent requests.
TABLES: dict[str, tuple[Callable[[float], Iterator[Request]], int]] = {
    "tokens": (list_tokens, 8), "tariffs": (list_tariffs, 8), "prices": (list_prices, 4),
    "closed-orders": (list_closed_orders, 32), "results": (list_results, 32), "stops": (list_stops, 200),
    "limits": (list_limits, 200), "awards": (list_awards, 2), "schedules": (list_schedules, 2),
    "raises": (list_raises, 4), "calls": (list_calls, 8), "future-orders": (list_future_orders, 16),
}
