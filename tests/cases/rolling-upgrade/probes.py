"""A fixed sequence of requests in a region of its own. The released programs' answers are the expected ones."""
import hashlib
import itertools
import random
import time
from typing import Any

from harness import Cluster, format_time, wait_until

REGION = "probe"
OUTER, INNER, OTHER, EMPTY = (f"{REGION}/{group}" for group in ("outer", "outer/inner", "other", "empty"))
MAX_ATTEMPT_COUNT, TOKEN_POWER_W = 20, 30_000


def build_intervals(delay_seconds: int, **values: int) -> list[dict[str, Any]]:
    start = int(time.time()) + delay_seconds
    return [{"start": format_time(start), "end": format_time(start + 300), **values}]


class Prober:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.numbers, self.sites = cluster, itertools.count(1), cluster.groups[REGION]
        # answers has the (status, body) of each request in the present round, and saved has the operator's (key, version).
        self.answers: dict[str, tuple[int, Any]] = {}
        self.saved: list[tuple[str, Any]] = []
        # expected_statuses is from the first round, and trade_ids has pairs such as ("order_id", 7).
        self.expected_statuses: dict[str, int] = {}
        self.trade_ids: set[tuple[str, int]] = set()
        # The next cluster version may refuse these requests.
        self.questionable_names: set[str] = set()
        self.move_site("setup", self.sites[-1], EMPTY)
        for index, site in enumerate(self.sites):
            self.move_site("setup", site, (INNER, INNER, OUTER, OTHER)[index % 4])

    def send(self, name: str, method: str, path: str, body: Any = None, token: str | None = None, is_questionable: bool = False) -> Any:
        """Returns the body of a saved change, and otherwise an empty dictionary."""
        key = f"probe-{next(self.numbers)}"
        for _ in range(MAX_ATTEMPT_COUNT):
            status, response = self.cluster.send_request(random.choice(self.cluster.voters + self.cluster.gateways),
                                                         method, path, body, key, 5, token)
            # A node learns of a new token, and a new leader of the sites' contact, with a delay.
            if response.get("code") == "capacity" and self.expected_statuses.get(name) == 200 and not is_questionable:
                key = f"probe-{next(self.numbers)}"
            elif 200 <= status < 500 and response.get("code") not in ("unauthenticated", "split", "no_contact"):
                break
            time.sleep(0.2)
        self.answers[name] = status, response
        if is_questionable:
            self.questionable_names.add(name)
        if status == 200 and method != "GET" and token is None and "version" in response:
            self.saved.append((key, response["version"]))
        if status == 200 and method == "POST":
            self.trade_ids |= {(field, response[field]) for field in ("order_id", "call_id", "schedule_id") if field in response}
        return response if status == 200 else {}

    def delete(self, name: str, collection: str, identifier: Any, **options: Any) -> None:
        if identifier:
            self.send(name, "DELETE", f"/v1/{collection}/{identifier}", **options)

    def move_site(self, name: str, site: str, group: str, is_questionable: bool = False) -> None:
        self.send(name, "POST", "/v1/group-assignments", {"sites": [{"site_id": site, "group": group}]}, is_questionable=is_questionable)
        if name == "setup":
            wait_until(lambda: "next_group" not in self.cluster.call_leader("GET", f"/v1/sites/{site}"), 20, f"the move of {site}")

    def create_token(self, name: str, **fields: Any) -> tuple[str, str]:
        token_name, secret = f"token-{next(self.numbers)}", random.randbytes(24).hex()
        self.send(name, "POST", "/v1/tokens", {"name": token_name, "role": "trader", **fields,
                                               "sha256": hashlib.sha256(secret.encode()).hexdigest()})
        return token_name, secret

    def place_order(self, name: str, scope: str, power_w: int, delay_seconds: int = 0, **options: Any) -> Any:
        start = {"start": format_time(time.time() + delay_seconds)} if delay_seconds else {}
        return self.send(name, "POST", "/v1/orders", {"region": scope, "power_w": power_w, "duration_ms": 200_000, **start}, **options).get("order_id")

    def submit_schedule(self, name: str, scope: str, power_w: int, offline_ms: int = 0, **options: Any) -> Any:
        body = {"region": scope, "reference": f"sale-{next(self.numbers)}", "intervals": build_intervals(60, power_w=power_w)}
        return self.send(name, "POST", "/v1/schedules", body | ({"offline_duration_ms": offline_ms} if offline_ms else {}), **options).get("schedule_id")

    def submit_award(self, name: str, scope: str, power_w: int, **options: Any) -> str | None:
        award = f"award-{next(self.numbers)}"
        body = {"name": award, "scope": scope, "duration_ms": 60_000, "intervals": build_intervals(60, up_w=power_w, down_w=power_w)}
        return award if self.send(name, "POST", "/v1/awards", body, **options) else None

    def send_signal(self, name: str, power_w: int, token: str | None = None) -> None:
        self.send(name, "POST", "/v1/signals", {"region": INNER, "power_w": power_w, "timeout_ms": 1000, "source": "probe",
                                                "sequence": next(self.numbers)}, token)

    def probe_restricted_token(self) -> None:
        token_name, token = self.create_token("create a restricted token", scope=OUTER, max_power_w=TOKEN_POWER_W, lifetime_ms=3_600_000)
        self.place_order("order outside the token's scope", OTHER, 1000, token=token)
        self.place_order("order above the token's power", OUTER, TOKEN_POWER_W + 1, token=token)
        order = self.place_order("order of the token", OUTER, TOKEN_POWER_W // 2, token=token)
        self.submit_schedule("sale above the token's remaining power", INNER, TOKEN_POWER_W, token=token)
        # From cluster version 7, this sale cancels the order.
        sale = self.submit_schedule("sale inside the token's order", INNER, 3 * TOKEN_POWER_W)
        self.delete("cancel the order around a sale", "orders", order, token=token, is_questionable=True)
        order = self.place_order("token's order around a sale", OUTER, 1000, token=token, is_questionable=True)
        self.delete("cancel the second order around a sale", "orders", order, is_questionable=True)
        self.delete("withdraw the sale", "schedules", sale)
        order = self.place_order("token's order before a signal", OUTER, 1000, token=token)
        self.send_signal("signal inside the token's order", 3 * TOKEN_POWER_W)
        self.delete("cancel the order around a signal", "orders", order, is_questionable=True)
        self.send_signal("end of that signal", 0)
        award = self.submit_award("award of the token", INNER, TOKEN_POWER_W // 3, token=token)
        order = self.place_order("token's order around an award", OUTER, 1000, token=token, is_questionable=True)
        self.delete("cancel the order around an award", "orders", order, is_questionable=True)
        self.send("amend the award", "PUT", f"/v1/awards/{award}", {"intervals": build_intervals(90, up_w=5000, down_w=5000)}, token)
        self.delete("withdraw the award", "awards", award, token=token)
        self.send_signal("signal of the token", 1000, token)
        self.send_signal("signal above the token's power", 2 * TOKEN_POWER_W, token)
        self.send("limit by a trader", "PUT", "/v1/limits/forbidden", {"scope": INNER, "discharge_w": 1}, token)
        self.delete("revoke the token", "tokens", token_name)

    def probe_stops_and_limits(self) -> None:
        stop = self.send("stop a group", "POST", "/v1/stops", {"scope": OTHER, "reason": "probe"}).get("stop_id")
        self.send("stop a stopped group", "POST", "/v1/stops", {"scope": OTHER, "reason": "probe"}, is_questionable=True)
        self.delete("cancel the stopped order", "orders", self.place_order("order in a stopped group", OTHER, 1000))
        self.delete("withdraw the stopped sale", "schedules", self.submit_schedule("sale in a stopped group", OTHER, 1000, is_questionable=True),
                    is_questionable=True)
        self.move_site("move out of a stop", self.sites[3], OUTER, is_questionable=True)
        self.move_site("move into a stop", self.sites[3], OTHER, is_questionable=True)
        for listed in self.send("list stops", "GET", "/v1/stops").get("stops", []):
            if listed["scope"] == OTHER:
                self.delete("resume a group", "stops", listed["id"])
        self.delete("resume a resumed group", "stops", stop, is_questionable=True)
        self.delete("resume an empty group", "stops", self.send("stop an empty group", "POST", "/v1/stops", {"scope": EMPTY, "reason": "probe"}).get("stop_id"))
        path = "/v1/limits/probe"
        self.send("set a limit", "PUT", path, {"scope": OTHER, "discharge_w": 50_000, "charge_w": 50_000})
        self.send("change a limit's values", "PUT", path, {"scope": OTHER, "discharge_w": 60_000, "charge_w": 0})
        self.move_site("move out of a limit", self.sites[3], OUTER, is_questionable=True)
        self.move_site("move into a limit", self.sites[3], OTHER, is_questionable=True)
        self.send("drop a limit's direction", "PUT", path, {"scope": OTHER, "discharge_w": 60_000}, is_questionable=True)
        self.send("change a limit's scope", "PUT", path, {"scope": EMPTY, "discharge_w": 60_000}, is_questionable=True)
        self.send("remove a limit", "DELETE", path)

    def probe_trades_and_sites(self) -> None:
        sale = self.submit_schedule("offline sale", OUTER, 10_000, 60_000)
        self.submit_schedule("offline sale inside another", INNER, 5000, 60_000)
        self.send("amend a sale", "PUT", f"/v1/schedules/{sale}", {"intervals": build_intervals(80, power_w=8000)})
        self.delete("withdraw the offline sale", "schedules", sale)
        self.delete("cancel a future order", "orders", self.place_order("future order", REGION, -5000, 600))
        self.delete("cancel the order of an empty group", "orders", self.place_order("order of an empty group", EMPTY, 5000))
        self.submit_schedule("sale of an empty group", EMPTY, 5000)
        self.submit_schedule("sale above the rated power", OTHER, 10**9)
        self.submit_award("award above the rated power", OTHER, 10**9)
        call = self.send("future call", "POST", "/v1/standby-calls", {"power_w": 1000, "duration_ms": 60_000, "offline_duration_ms": 60_000,
                                                                      "start": format_time(time.time() + 7200)})
        self.delete("end the call", "standby-calls", call.get("call_id"))
        started = self.send("future raise", "POST", "/v1/reserve-raises", {
            "site_ids": self.sites[:1], "reserve_percent": 5, "ready_by": format_time(time.time() + 7200), "until": format_time(time.time() + 9000)})
        self.delete("end the raise", "reserve-raises", started.get("raise_id"))
        site = {**self.cluster.sites[self.sites[0]], "id": f"unused-{next(self.numbers)}", "group": "other"}
        self.send("add a site", "POST", "/v1/sites", {"sites": [site]})
        self.send("add a site twice", "POST", "/v1/sites", {"sites": [{**site, "capacity_wh": site["capacity_wh"] + 1}]})
        self.send("edit a site", "PATCH", f"/v1/sites/{site['id']}", {"rated_power_w": 1000})
        self.delete("retire a site", "sites", site["id"])

    def probe_unknown_objects(self) -> None:
        """The log saves most of these refusals with their text."""
        for scope in ("nowhere", "nowhere/group", f"{REGION}/nowhere"):
            self.place_order(f"order in {scope}", scope, 1000)
            self.submit_schedule(f"sale in {scope}", scope, 1000)
            self.submit_award(f"award in {scope}", scope, 1000)
            self.create_token(f"token in {scope}", scope=scope)
        for scope in ("nowhere", f"{REGION}/nowhere", "site:nowhere"):
            self.send(f"stop of {scope}", "POST", "/v1/stops", {"scope": scope, "reason": "probe"})
            self.send(f"limit of {scope}", "PUT", "/v1/limits/nowhere", {"scope": scope, "discharge_w": 1000})
        for collection in ("orders", "schedules", "awards", "stops", "limits", "standby-calls", "reserve-raises", "tokens", "sites", "tariffs"):
            self.delete(f"delete an unknown item of {collection}", collection, 999_999)
        self.move_site("move an unknown site", "nowhere", OTHER)
        self.move_site("move to a group that differs in case", self.sites[0], f"{REGION}/OTHER")
        self.send("signal of an unknown award", "POST", "/v1/signals", {"award": "nowhere", "power_w": 1, "timeout_ms": 1000, "source": "probe", "sequence": 1})
        self.send("wrong expected commitment", "PATCH", "/v1/settings", {"commitment_wh": 2, "expected_commitment_wh": 1})
        self.send("commitment above the capacity", "PATCH", "/v1/settings", {"commitment_wh": 10**11})
        for name, fields in (("reserve above the capacity", {"client_reserve_wh": 10**9}),
                             ("wrong expected reserve", {"client_reserve_wh": 2000, "expected_reserve_wh": 1})):
            self.send(name, "POST", "/v1/client-reserves", {"reserves": [{"site_id": self.sites[0], **fields}]})

    def run_round(self) -> dict[str, tuple[int, Any]]:
        self.answers = {}
        self.probe_restricted_token()
        self.probe_trades_and_sites()
        self.probe_stops_and_limits()
        self.probe_unknown_objects()
        period = f"from={format_time(time.time() - 900)}&to={format_time(time.time() + 900)}"
        for path in ("fleet", "sites", "groups", "limits", "awards", "orders", "schedules", "signals", "standby-calls", "offline-delivery",
                     "alarms", "tokens", "audit", f"scope-status?scope={OUTER}", f"settlement?{period}"):
            self.send(f"read {path.split('?')[0]}", "GET", f"/v1/{path}")
        self.expected_statuses = self.expected_statuses or {name: status for name, (status, _) in self.answers.items()}
        return self.answers
