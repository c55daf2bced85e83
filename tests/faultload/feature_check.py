"""Checks the output directory of feature_load.py. Usage: feature_check.py DIRECTORY"""
import bisect
import collections
import csv
import os
import sys
from collections.abc import Callable
from typing import Any

from check import LEASE_SECONDS, get_index
from feature_load import RATED_POWER_W
from trade_check import STEP, TradeChecker

NEVER, SETTLING_SECONDS = 1e12, 3
# G3 exempts 0.5% of the rated power, which replaces self-discharge, from stops and limits.
UPKEEP_POWER_W = RATED_POWER_W * 0.005 + 1


class FeatureChecker(TradeChecker):
    def __init__(self, directory: str) -> None:
        super().__init__(directory)
        self.export_directory, self.binding_count = directory, 0

    def list_changes(self, *kinds: str) -> list[Any]:
        return [change for change in self.changes if change["kind"] in kinds]

    def get_discharge_seconds(self, envelope: Any) -> float:
        return self.start["offline_seconds"] if "offline" in envelope else LEASE_SECONDS

    def get_power(self, site: str, instant: float) -> float:
        battery = self.batteries[site][bisect.bisect(self.battery_times[site], instant) - 1]["battery"]
        return battery.get("w", 0) if instant < battery.get("until", 0) / 1e9 else 0

    def build_memberships(self) -> None:
        """Sets moves to (group, sent_at, confirmed_at, index) for each move of each site. A read confirms a move."""
        self.batteries = {site: self.list_events(site, "battery") for site in self.history}
        self.battery_times = {site: [record["t"] for record in records] for site, records in self.batteries.items()}
        self.moves = collections.defaultdict(list)
        for change in self.list_changes("move"):
            for item in change["body"]["sites"]:
                confirmed_at = min((read["answered_at"] for read, site in self.site_reads if site["id"] == item["site_id"] and
                                    read["sent_at"] > change["answered_at"] and site.get("group") == item["group"] and
                                    "next_group" not in site), default=NEVER)
                self.moves[item["site_id"]].append((item["group"], change["sent_at"], confirmed_at, change["index"]))

    def get_membership_end(self, site: str, scope: str, start: float) -> float:
        """Returns the time until which site surely stays in scope, or start if it is not surely there."""
        if scope in ("fleet", self.start["sites"][site]["region"], f"site:{site}"):
            return NEVER
        moves = self.moves[site]
        for (group, _, confirmed_at, _), following in zip(moves, moves[1:] + [(None, NEVER)]):
            if group == scope and confirmed_at <= start < following[1]:
                return following[1]
        return start

    def check_groups(self) -> None:
        for read, site in self.site_reads:
            moves = [("", 0, 0, 0)] + self.moves[site["id"]]
            saved_count = sum(change["answered_at"] < read["sent_at"] for change in self.list_changes("move")
                              if change["index"] in [move[3] for move in moves])
            self.require("G1 a read shows the saved group", site.get("next_group", site.get("group", "")) in
                         [group for group, sent_at, _, _ in moves[saved_count:] if sent_at < read["answered_at"]], read["sent_at"], site["id"])
            for previous, (group, sent_at, _, _) in zip(moves, moves[1:]):
                anchor_time = self.anchor_times[site["id"]].get_before(read["sent_at"])
                last_apply = max((r["t"] for r in self.list_events(site["id"], "apply") if r["t"] < read["answered_at"] + 1), default=0)
                is_restarted = any(anchor_time < r["t"] < read["answered_at"] for r in self.list_events(site["id"], "boot"))
                if last_apply + 12 < sent_at < read["sent_at"] and read["answered_at"] < anchor_time + LEASE_SECONDS and previous[0] and \
                        not is_restarted:
                    self.require("G1 a silent site stays in its group", site["group"] != group, site["id"], read["sent_at"], anchor_time)
        orders = self.list_changes("order")
        for site in self.start["groups"]["north"] + self.start["groups"]["south"]:
            moves = self.moves[site]
            for record in (record for record in self.batteries[site] if record["battery"].get("w", 0) > 0):
                scopes = {self.start["sites"][site]["region"]} | {
                    move[0] for move, following in zip(moves, moves[1:] + [(None, NEVER, NEVER)])
                    if move[1] < record["t"] < following[2] + (LEASE_SECONDS if self.has_fault(following[1], record["t"], True) else 1)}
                # The sign does not matter, because a site may offset one that joins its scope with another power.
                self.require("G1 a site discharges only for its scopes", any(
                    order["body"]["region"] in scopes and
                    order["sent_at"] < record["t"] < order["answered_at"] + order["body"]["duration_ms"] / 1000 + 1 for order in orders),
                    site, record["t"], scopes)

    def list_reports(self, field: str) -> list[tuple[Any, Any]]:
        """Returns (request, report) for each answer and each read that has the report of a stop or a limit."""
        return [(r, r["response"][field]) for r in self.list_records(field) if field in r["response"]] + [
            (read, read["response"]) for read in self.list_records(f"read_{field}")]

    def get_resumption_time(self, stop_id: int) -> float:
        return min((c["sent_at"] for c in self.list_changes("resume") if c["path"] == f"/v1/stops/{stop_id}"), default=NEVER)

    def check_stops(self) -> None:
        for request, report in self.list_reports("stop"):
            running, start = {item["site_id"]: item for item in report["running_sites"] or []}, request["answered_at"]
            for site in self.history:
                end = min(self.get_resumption_time(report["id"]), self.get_membership_end(site, report["scope"], request["sent_at"]))
                if site not in running and start < end:
                    power_w = self.compute_peak_power(site, start, end)
                    self.require("G3 a site that a stop does not list rests", power_w <= UPKEEP_POWER_W, site, start, end, power_w)
                elif site in running and running[site]["cause"] == "no_contact":
                    until = self.convert_time(running[site]["trades_until"]) if "trades_until" in running[site] else start
                    self.require("G3 a listed site stops trading by the stated time", not any(
                        r["battery"].get("w", 0) > 0 and r["t"] < end and self.get_power(site, max(r["t"], until + 0.1, start)) > 0 and
                        max(until + 0.1, start) < end for r in self.batteries[site]), site, start, until, end)
            if request["kind"] == "read_stop" and not self.has_fault(request["sent_at"] - 5, start):
                saved_at = next(c["answered_at"] for c in self.list_changes("stop") if c["result"]["stop_id"] == report["id"])
                self.require("G3 a stop reaches the sites in contact", request["sent_at"] < saved_at + 5 or
                             all(item["cause"] == "old_release" for item in running.values()), start, running)
        for read in (record for record in self.records if record["kind"] == "read_stop" and record["status"] in (200, 404)):
            self.require("G3 a stop lasts until it is resumed", read["status"] == 200, read)

    def compute_bound(self, limit: Any, field: str, instant: float) -> float:
        for step in limit.get("steps", []):
            if self.convert_time(step["start"]) <= instant < self.convert_time(step["end"]):
                return step[field]
        return limit.get(field) or limit["default"][field]

    def check_limits(self) -> None:
        checked_until = collections.defaultdict(float)
        for request, report in sorted(self.list_reports("limit"), key=lambda pair: pair[0]["answered_at"]):
            changes = [c for c in self.list_changes("limit", "remove_limit") if c["path"] == request["path"]]
            limit, start = [c for c in changes if c["sent_at"] <= request["sent_at"]][-1], request["answered_at"]
            body, scope = limit["body"], report["scope"]
            self.require("G2 a read shows the saved limit", body and all(
                report.get(field) == body.get(field) for field in ("scope", "discharge_w", "charge_w")), start, body, report)
            if not self.has_fault(start - 10, start) and not self.has_fault(start - 5, start, True) and start > limit["answered_at"] + 10 and not any(
                    item["cause"] == "old_release" for item in report["held_sites"] or []):
                self.require("G2 a limit is enforced within 10 s", report["state"] == "enforced" or any(
                    start - 10 < move[2] and move[1] < start for moves in self.moves.values() for move in moves), start, report)
            end = min([c["sent_at"] for c in changes if c["index"] > limit["index"]] + [self.times[-1]] + [
                sent_at for moves in self.moves.values() for group, sent_at, confirmed_at, _ in moves
                if group == scope and confirmed_at > request["sent_at"]])
            if report["state"] != "enforced" or end <= max(start, checked_until[request["path"]]):
                continue
            checked_until[request["path"]] = end
            ends = {site: self.get_membership_end(site, scope, request["sent_at"]) for site in self.history}
            members = [site for site in self.history if ends[site] > start]
            steps = [self.convert_time(step["start"]) for step in body.get("steps", [])]
            for instant in [t for t in [start, *steps] + [t for site in members for t in self.battery_times[site]] if start <= t < end]:
                for field, sign in (("discharge_w", 1), ("charge_w", -1)):
                    powers = [self.get_power(site, instant) for site in members if instant < ends[site]]
                    power_w = sum(max(sign * power, 0) for power in powers if not -UPKEEP_POWER_W <= power < 0)
                    bound_w = self.compute_bound(body, field, instant)
                    self.binding_count += power_w > 0.95 * bound_w
                    self.require("G2 an enforced limit holds", power_w <= bound_w + len(members), scope, instant, field, power_w, bound_w)

    def is_stopped(self, region: str, start: float, end: float) -> bool:
        return any(stop["body"]["scope"].removeprefix("site:").startswith((region, "fleet")) and stop["sent_at"] < end and
                   start < self.get_resumption_time(stop["result"]["stop_id"]) + SETTLING_SECONDS for stop in self.list_changes("stop"))

    def list_long_periods(self, is_off: Callable[[int, float], Any]) -> list[tuple[float, float]]:
        """Returns the periods of over SETTLING_SECONDS in which is_off(position, instant) is true."""
        periods, off_since = [], None
        for position, instant in enumerate(self.times):
            if position + 1 < len(self.times) and is_off(position, instant):
                off_since = off_since or instant
            elif off_since:
                periods += [(off_since, instant)] * (instant - off_since > SETTLING_SECONDS)
                off_since = None
        return periods

    def check_offline_schedules(self) -> None:
        """The sites of east have no other trade."""
        power, sites, transitions = list(self.power["east"]), self.start["groups"]["east"], set()
        # The parts differ from the setpoints, so while the leases end one after another, only the parts have a bound.
        for fault in self.list_records("fault"):
            ends = {site: r["t"] for site in sites for r in self.list_events(site, "fallback") if fault["start"] < r["t"] < fault["end"]}
            for position in range(*(bisect.bisect(self.times, select(ends.values(), default=0)) for select in (min, max))):
                instant = self.times[position]
                transitions.add(position)
                power[position] = sum(self.get_power(site, instant) for site in ends if ends[site] <= instant)
        for change in self.list_changes("schedule"):
            interval = change["body"]["intervals"][0]
            start, end, sold_w = self.convert_time(interval["start"]), self.convert_time(interval["end"]), interval["power_w"]
            excess = self.list_long_periods(lambda position, t: start < t < end + 5 and power[position] > (sold_w * 1.01 if t < end else 0))
            self.require("F1 no part is delivered twice", not excess, change["key"], excess)
            for fault in [f for f in self.list_records("fault") if f["name"] in ("long_cut", "long_outage")]:
                reads = [r["response"] for r in self.list_records("read_offline") if fault["start"] - 3 < r["sent_at"] and
                         change["answered_at"] < r["sent_at"] and r["answered_at"] < fault["start"]]
                # The newest report before the fault may be 7 s old, and a site ends its part 1% early.
                first, last = max(start, fault["start"]) + 1, min(end - 1, fault["end"], fault["start"] + self.start["offline_seconds"] - 9)
                if reads and reads[-1]["covered_wh"] >= 0.99 * reads[-1]["due_wh"] and first < last and not self.is_stopped("east", first - 9, last):
                    lowest_w = min((power[position] for position in range(bisect.bisect(self.times, first), bisect.bisect(self.times, last))
                                    if position not in transitions), default=sold_w)
                    self.require("F1 a covered sale continues without the center", lowest_w >= 0.98 * sold_w, change["key"], first, last, lowest_w, sold_w)

    def check_award(self) -> None:
        """The sites of west have no other trade."""
        bases = {}
        for read in self.list_records("read_award"):
            for base in read["response"].get("bases", []):
                for second in range(int(self.convert_time(base["start"])) + 1, int(self.convert_time(base["end"]))):
                    self.require("C1 a base never changes", bases.setdefault(second, base["power_w"]) == base["power_w"], read["sent_at"], base)
        signals = self.list_changes("signal")
        for signal, following in zip(signals, signals[1:] + [{"sent_at": NEVER}]):
            value_w, interval = signal["body"]["power_w"], self.list_changes("award")[0]["body"]["intervals"][0]
            self.require("C1 a value is within its award", -interval["down_w"] <= value_w <= interval["up_w"], signal["key"], value_w)
            start, end = signal["answered_at"] + SETTLING_SECONDS, min(following["sent_at"], signal["sent_at"] + 9.9, self.times[-1])
            if start < end and not self.has_fault(start - SETTLING_SECONDS, end) and not self.is_stopped("west", start, end):
                errors = [abs(self.power["west"][position] - bases[int(self.times[position])] - value_w)
                          for position in range(bisect.bisect(self.times, start), bisect.bisect(self.times, end)) if int(self.times[position]) in bases]
                self.require("C1 power follows the base and the value", sum(error > interval["up_w"] * 0.01 for error in errors) <=
                             min(len(errors) / 2, SETTLING_SECONDS / STEP), signal["key"], start, end, max(errors, default=0))

    def check_events(self) -> None:
        ready_at = self.list_records("event_ready")[0]["at"]
        events = [event for event in self.list_records("event_change") if event["data"].get("idempotency_key", "").startswith("key-")]
        keys = collections.Counter(event["data"]["idempotency_key"] for event in events)
        for key, change in self.saved.items():
            if change["sent_at"] > ready_at and change["kind"] != "signal":  # docs/exports.md has signals only in totals.
                self.require("the stream misses no change", keys[key], key, change["kind"], change["sent_at"])
        for event, previous in zip(events, [None] + events):
            key = event["data"]["idempotency_key"]
            self.require("the stream repeats no change", keys[key] == 1, key)
            self.require("the stream has only saved changes", key in self.saved and self.saved[key]["index"] == get_index(event["data"]), event)
            self.require("the stream follows the log", not previous or get_index(previous["data"]) <= get_index(event["data"]), event)
        for stream in self.list_records("stream"):
            self.require("a cursor stays valid", stream["http_status"] not in (400, 410), stream)

    def read_exports(self) -> list[Any]:
        return [row for export in self.list_records("export") if export["exit_code"] == 0
                for row in csv.DictReader(open(os.path.join(self.export_directory, export["name"])))]

    def check_exports(self) -> None:
        drained_at, counts = self.list_records("end")[0]["drained_at"], collections.Counter()
        for row in self.read_exports():
            site, identity = row["site_id"], (int(row["boot_id"]), int(row["sequence"]))
            counts[site, identity] += 1
            produced = self.readings[site].get(identity, {}).get("reading", {})
            self.require("an export has the true values", produced and [int(row[column]) for column in ("charge_wh", "charged_wh", "discharged_wh")] ==
                         [produced.get(field, 0) for field in ("wh", "in_wh", "out_wh")], row, produced)
        for site, readings in self.readings.items():
            for identity, record in readings.items():
                self.require("the exports of a cursor have each reading once", counts[site, identity] == 1 or
                             counts[site, identity] == 0 and record["t"] > drained_at, site, identity, counts[site, identity])

    def check_authority(self) -> None:
        finished_at = min((r["end"] for r in self.list_records("authority") if r["command"] == "finish" and r["exit_code"] == 0), default=None)
        self.require("R7 the replacement finishes", finished_at, self.list_records("authority")[-1])
        for site in self.history if finished_at else []:
            sessions = self.list_events(site, "session")
            self.require("R7 every site switches before the finish", any(r["session"].get("authority") and r["t"] < finished_at for r in sessions), site)
        for probe in self.list_records("previous_authority"):
            self.require("R7 no node presents the previous authority", not probe["is_trusted"], probe)

    def check_all(self) -> None:
        for check in (self.check_changes, self.check_reads, self.check_envelopes, self.check_reserve, self.check_cuts, self.check_leases,
                      self.check_telemetry, self.check_processes, self.check_upgrade, self.sample_power, self.build_memberships,
                      self.check_groups, self.check_stops, self.check_limits, self.check_offline_schedules, self.check_award,
                      self.check_events, self.check_exports, self.check_authority):
            check()


def main() -> int:
    checker = FeatureChecker(sys.argv[1])
    checker.check_all()
    print("samples above 95% of a limit:", checker.binding_count)
    return checker.print_report()


if __name__ == "__main__":
    sys.exit(main())
