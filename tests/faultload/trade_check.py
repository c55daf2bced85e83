"""Checks the output directory of trade_load.py. Usage: trade_check.py DIRECTORY [--trace START END | --trades]"""
import bisect
import collections
import dataclasses
import sys
import urllib.parse
from typing import Any

from check import Checker
from harness import compute_battery_energy

STEP = 0.1


@dataclasses.dataclass
class Segment:
    """One constant power of a trade. scope is None for the fleet."""
    kind: str
    trade: str
    scope: str | None
    start: float
    end: float
    power_w: int
    saved_at: float


def list_served(active: list[Segment]) -> list[Segment]:
    """Applies D4 and CALL6 to the segments that are active at one instant."""
    has_call, served = any(segment.kind == "call" for segment in active), []
    for scope in {segment.scope for segment in active}:
        by_kind = {kind: [s for s in active if s.scope == scope and s.kind == kind]
                   for kind in ("order", "schedule", "signal", "call")}
        base, signal = by_kind["order"] or by_kind["schedule"], by_kind["signal"]
        if has_call and sum(s.power_w for s in base + signal) < 0:
            base, signal = base if sum(s.power_w for s in base) >= 0 else [], []
        served += base + signal + by_kind["call"]
    return served


def compute_ranges(active: list[Segment]) -> dict[str | None, tuple[int, int]]:
    """Returns the permitted power range of each scope that has a target."""
    served, ranges = list_served(active), {}
    on_top = sum(s.power_w for s in served if s.scope is None and s.kind != "order")
    for region in {s.scope for s in served} - {None}:
        target = sum(s.power_w for s in served if s.scope == region)
        ranges[region] = (target + min(on_top, 0), target + max(on_top, 0))
    if any(s.scope is None for s in served):
        orders = [s.power_w for s in served if s.scope is None and s.kind == "order"]
        ranges[None] = (on_top + sum(orders or [s.power_w for s in served if s.scope]),) * 2
    return ranges


class TradeChecker(Checker):
    def get_final(self, kind: str) -> Any:
        return self.list_records(f"final_{kind}")[0]["response"]

    def build_segments(self) -> None:
        """Derives the trades from the saved requests alone. A change takes effect when it is answered."""
        self.segments: list[Segment] = []
        self.uncertain_periods = [(c["sent_at"], c["answered_at"]) for c in self.changes if c["answered_at"] - c["sent_at"] > 0.3]

        def end_trade(trade: str, instant: float) -> None:
            for segment in self.segments:
                if segment.trade == trade:
                    segment.end = max(min(segment.end, instant), segment.start)

        for change in self.changes:
            kind, body, now = change["kind"], change["body"] or {}, change["answered_at"]
            scope, start = body.get("region"), self.convert_time(body["start"]) if "start" in body else now
            if kind in ("order", "call"):
                self.segments.append(Segment(kind, f"{kind}-{change['result'][kind + '_id']}", scope, max(start, now),
                                             start + body["duration_ms"] / 1000, body["power_w"], now))
            elif kind == "signal":
                trade = f"signal-{scope}" if scope else "signal"
                end_trade(trade, now)
                self.segments.append(Segment(kind, trade, scope, now, now + body["timeout_ms"] / 1000, body["power_w"], now))
            elif kind in ("schedule", "amend_schedule", "reduce_schedule", "withdraw_schedule"):
                trade = f"schedule-{change['result']['schedule_id']}"
                end_trade(trade, now)
                self.segments += [Segment("schedule", trade, scope, max(self.convert_time(item["start"]), now),
                                          self.convert_time(item["end"]), item["power_w"], now)
                                  for item in body.get("intervals", [])]
            elif kind in ("cancel_order", "end_call"):
                end_trade(f"{kind.split('_')[1]}-{change['path'].rsplit('/', 1)[1]}", now)
        self.segments = [segment for segment in self.segments if segment.start < segment.end]
        orders = sorted((s for s in self.segments if s.kind == "order"), key=lambda s: s.start)
        for index, order in enumerate(orders):
            order.end = min([order.end] + [later.start for later in orders[index + 1:] if later.scope == order.scope])

    def sample_power(self) -> None:
        end = self.list_records("end")[0]["drained_at"]
        self.times = [self.start["at"] + step * STEP for step in range(int((end - self.start["at"]) / STEP))]
        self.power: dict[str | None, list[float]] = collections.defaultdict(lambda: [0.0] * len(self.times))
        self.running_counts = [0] * len(self.times)
        self.rated_power: collections.Counter[str | None] = collections.Counter()
        for site, spec in self.start["sites"].items():
            records = self.list_events(site, "battery")
            record_times = [record["t"] for record in records]
            self.rated_power.update({None: spec["rated_power_w"], spec["region"]: spec["rated_power_w"]})
            for position, instant in enumerate(self.times):
                battery = records[bisect.bisect(record_times, instant) - 1]["battery"]
                if instant < battery.get("until", 0) / 1e9 and not battery.get("islanded"):
                    self.running_counts[position] += battery.get("w", 0) != 0
                    self.power[None][position] += battery.get("w", 0)
                    self.power[spec["region"]][position] += battery.get("w", 0)

    def list_active(self, instant: float, call_overrun: float = 0) -> list[Segment]:
        return [s for s in self.segments if s.start <= instant < s.end + (call_overrun if s.kind == "call" else 0)]

    def list_alarms(self, names: tuple[str, ...], start: float, end: float) -> list[Any]:
        return [alarm for alarm in self.get_final("alarms")["alarms"] or [] if alarm["name"] in names and
                self.convert_time(alarm["start"]) < end and (not alarm.get("end") or start < self.convert_time(alarm["end"]))]

    def check_tracking(self) -> None:
        """In the tight profile only an excess or a reversal is judged, because a target may be infeasible."""
        for scope in self.rated_power:
            off_since = None
            for position, instant in enumerate(self.times):
                candidates = [compute_ranges(self.list_active(instant, overrun)).get(scope) for overrun in (0, 1.5, 5.3)]
                power, is_off = self.power[scope][position], False
                if all(candidates) and not any(start <= instant <= end for start, end in self.uncertain_periods):
                    if self.start["profile"] == "tight":
                        parts = [s.power_w for s in self.list_active(instant, 5.3) if scope is None or s.scope in (None, scope)]
                        candidates = [(-1e12, sum(max(part, 0) for part in parts))]
                    tolerance = max(0.01 * abs(candidates[0][1]), 0.0005 * self.rated_power[scope])
                    is_off = not any(low - tolerance <= power <= high + tolerance for low, high in candidates)
                    self.check_counts["TRD3 D4 power follows the target"] += 1
                if is_off and off_since is None:
                    off_since, detail = instant, (round(power), candidates[0])
                elif not is_off and off_since is not None:
                    self.require("TRD3 D4 power follows the target", instant - off_since <= 3 or self.has_fault(off_since, instant),
                                 scope, f"{off_since:.1f} to {instant:.1f}", detail)
                    off_since = None

    def check_settlement(self) -> None:
        rows = {row["trade"]: row for row in self.get_final("settlement")["rows"] or []}
        trades = collections.defaultdict(list)
        for segment in self.segments:
            trades[segment.trade].append(segment)
        for trade, segments in trades.items():
            row, start, end = rows.get(trade), min(s.start for s in segments), max(s.end for s in segments)
            self.require("SET1 every trade is settled", row or end - start < 0.5, trade)
            if not row:
                continue
            self.require("SET3 rows become final", row["status"] in ("complete", "estimated"), row)
            delay = sum(b - a for a, b in self.uncertain_periods if a < end + 1 and start - 1 < b)
            watt_second = max(abs(s.power_w) for s in segments) / 3600
            expected = sum(s.power_w * (s.end - s.start) for s in segments) / 3600
            self.require("SET4 requested energy", abs(row["requested_wh"] - expected) <= watt_second * (0.3 * len(segments) + 2 * delay) + 3,
                         trade, row["requested_wh"], round(expected))
            nearby = [s for s in self.segments if s.start < end + 2 and start - 2 < s.end]
            tolerance = max(abs(s.power_w) for s in nearby) / 3600 * 2.5
            missing = row["requested_wh"] - row["displaced_wh"] - row["metered_wh"]
            if self.start["profile"] == "ample" and not self.has_fault(start, end):
                self.require("SET2 a feasible trade is metered or displaced", abs(missing) <= tolerance * max(len(segments) / 2, 1), trade,
                             f"{start:.1f} to {end:.1f}", row["requested_wh"], row["displaced_wh"], row["metered_wh"], round(tolerance))
            if segments[0].kind == "schedule":
                self.check_sale(trade, segments, row, missing, tolerance)
        has_fleet_trade = [any(s.scope is None for s in list_served(self.list_active(t, 1))) for t in self.times]
        expected = sum(self.power[None][position] if has_fleet_trade[position] else
                       sum(self.power[region][position] for region in {s.scope for s in self.list_active(instant)})
                       for position, instant in enumerate(self.times)) * STEP / 3600
        throughput = sum(map(abs, self.power[None])) * STEP / 3600
        self.require("SET1 settled total equals the batteries'", abs(self.get_final("settlement")["metered_wh"] - expected) <=
                     throughput * 0.03, self.get_final("settlement")["metered_wh"], round(expected), "throughput", round(throughput))

    def list_settlement_rows(self) -> list[tuple[Any, tuple[Any, ...], Any]]:
        """Returns (read, key, row) for each row read after an upgrade. A key is (grouping, trade, site or start)."""
        rows, upgrade_time = [], self.get_upgrade_time()
        for read in self.list_records("read_settlement"):
            query = dict(urllib.parse.parse_qsl(read["path"].split("?")[1]))
            for row in read["response"].get("sites" if query["by"] == "site" else "rows") or []:
                trade = query.get("trade") or row["trade"]
                part = row.get("site_id") or (row["start"] if query["by"] == "interval" else None)
                # All signals of a scope are one trade, so a later signal extends its rows.
                signals = [change for change in self.changes if change["kind"] == "signal" and
                           trade == "-".join(filter(None, ("signal", change["body"].get("region"))))]
                signal_count = sum(change["sent_at"] < read["answered_at"] for change in signals)
                if read["sent_at"] > upgrade_time and signal_count == sum(change["answered_at"] < read["sent_at"] for change in signals):
                    rows.append((read, (query["by"], trade, part, signal_count), row))
        return rows

    def list_separate_periods(self) -> dict[str, list[tuple[float, float]]]:
        """Returns the periods of each order, call and schedule that shares no site with a simultaneous trade."""
        rows = {row["trade"]: row for row in self.get_final("settlement")["rows"] or []}
        periods = {}
        for trade, row in rows.items():
            start, end = self.convert_time(row["start"]), self.convert_time(row["end"])
            segments = [s for s in self.segments if s.trade == trade]
            if trade.startswith(("order", "call")):
                periods[trade] = [(start, end)]
            elif trade.startswith("signal"):
                periods[trade] = [(s.start - 3, s.end + 3) for s in segments]
            elif all(a.end == b.start for a, b in zip(segments, segments[1:])):
                periods[trade] = [(start, end)]
            else:
                periods[trade] = [(s.start, s.end) for s in segments]

        def has_overlap(trade: str, other: str) -> bool:
            regions = {rows[trade].get("region"), rows[other].get("region")}
            return (None in regions or len(regions) == 1) and any(
                a < d and c < b for a, b in periods[trade] for c, d in periods[other])

        return {trade: spans for trade, spans in periods.items() if not trade.startswith("signal") and
                not any(other != trade and has_overlap(trade, other) for other in periods)}

    def check_ranges(self) -> None:
        periods, completed, energies = self.list_separate_periods(), {}, {}
        for read, key, row in self.list_settlement_rows():
            grouping, trade, part, _ = key
            first_answered_at, first_row = completed.get(key, (1e12, None))
            if first_answered_at < read["sent_at"]:
                self.require("SET a complete row never changes", row == first_row, key, f"{first_answered_at:.1f} {read['sent_at']:.1f}",
                             {field: (value, row.get(field)) for field, value in first_row.items() if value != row.get(field)})
            if row["status"] == "complete":
                completed.setdefault(key, (read["answered_at"], row))
            if "metered_low_wh" not in row:
                self.require("SET a final row has a range", row["status"] in ("in_progress", "incomplete"), key, row)
                continue
            low, high = row["metered_low_wh"], row["metered_high_wh"]
            self.require("SET the estimate is in the range", low <= row["metered_wh"] <= high, key, row)
            if trade in periods:
                sites = [site for site, spec in self.start["sites"].items()
                         if (site == part if grouping == "site" else row.get("region") in (None, spec["region"]))]
                # The row of a running trade ends at metered_until.
                start, end = (self.convert_time((read["response"]["rows"][0] if grouping == "site" else row)[f]) for f in ("start", "end"))
                if energies.get(key, (None,))[0] != end:
                    history = {site: self.history[site] for site in sites}
                    energies[key] = end, sum(compute_battery_energy(history, max(a, start), min(b, end)) for a, b in periods[trade])
                energy_wh = energies[key][1]
                tolerance_wh = 2 * len(sites)  # 1 Wh for each register.
                self.require(f"SET the range by {grouping} contains the true energy", low - tolerance_wh <= energy_wh <= high + tolerance_wh,
                             key, f"{read['sent_at']:.1f}", round(energy_wh, 1), row)
        self.distinct_row_counts = {"with a true energy": len(energies), "complete": len(completed)}

    def check_sale(self, trade: str, segments: list[Segment], row: Any, missing: float, tolerance: float) -> None:
        start, end, saved_at = segments[0].start, segments[-1].end, segments[0].saved_at
        has_higher_claim = any(c["kind"] in ("call", "raise", "commitment", "service", "settings", "withdraw_schedule", "amend_schedule")
                               and saved_at < c["answered_at"] < end for c in self.changes)
        if abs(missing) > tolerance:
            self.require("TRD11 an accepted schedule is delivered", has_higher_claim or self.has_fault(saved_at, end), trade,
                         f"{start:.1f} to {end:.1f}", row["requested_wh"], row["displaced_wh"], row["metered_wh"])
            self.require("TRD16 a short sale has an alarm", self.has_fault(start, end) or self.list_alarms(
                ("schedule_at_risk", "schedule_displaced"), saved_at, end + 3), trade, f"{start:.1f} to {end:.1f}", round(missing))
        self.check_counts["TRD11 an accepted schedule is delivered"] += 1

    def check_calls(self) -> None:
        rows = {row["trade"]: row for row in self.get_final("settlement")["rows"] or []}
        for call in self.get_final("calls")["calls"] or []:
            segment = next((s for s in self.segments if s.trade == f"call-{call['id']}"), None)
            if not segment or segment.trade not in rows:
                continue
            end, watt_second = self.convert_time(call["end"]), segment.power_w / 3600
            due = watt_second * (segment.end - segment.start)
            summary = (segment.trade, f"{segment.start:.1f} to {end:.1f}", call["state"], "due", round(due), "delivered",
                       call["delivered_wh"], "shortfall", call["shortfall_wh"], "settled", rows[segment.trade]["metered_wh"])
            duration = call["duration_ms"] / 1000
            self.require("CALL4 duration", end - self.convert_time(call["start"]) <= duration * 1.01 + 5.01, *summary)
            self.require("CALL7 figures come from the meters", call["metered"] and
                         abs(call["delivered_wh"] - rows[segment.trade]["metered_wh"]) <= 2 + due * 0.005, *summary)
            self.require("CALL7 delivered energy left the batteries", call["delivered_wh"] <= watt_second * 2 + max(
                compute_battery_energy(self.history, segment.start, end), 0) + call.get("uncertainty_wh", 0), *summary)
            self.require("CALL7 a short call has an alarm", call["shortfall_wh"] < max(due * 0.02, watt_second) or
                         self.list_alarms(("standby_call_missed",), end, end + 60), *summary)
            reads = [r for r in self.list_records("read_fleet") if r["answered_at"] < segment.start - 0.2]
            called = sum(s.power_w * (s.end + 1 - max(s.start, segment.start)) / 3600 for s in self.segments
                         if s.kind == "call" and s.start < end and segment.start < s.end)
            has_floor_change = any(c["kind"] in ("raise", "service") and segment.start - 15 < c["answered_at"] < end for c in self.changes)
            if reads and called < reads[-1]["response"]["callable_wh"] and not has_floor_change and not self.has_fault(segment.start, end):
                self.require("D5 CALL1 a covered call gets its energy", call["delivered_wh"] >= due - watt_second * 2.2, *summary)
        for alarm in self.list_alarms(("refill_overdue", "reserve_deficit", "raise_late", "site_below_floor", "replica_divergence",
                                       "settlement_failing"), 0, 1e12):
            start = self.convert_time(alarm["start"])
            has_call = any(s.kind == "call" and s.start < start < s.end + 60 for s in self.segments)
            is_excused = self.has_fault(start - 60, start) or has_call and alarm["name"] == "refill_overdue" or any(
                fault["start"] < start < fault["end"] + 60 for fault in self.list_records("battery_fault"))
            self.require("CALL9 OPS1 P2 no alarm of a missed deadline or floor", is_excused, f"{start:.1f}", alarm["name"], alarm["message"])
        final = self.list_records("read_fleet")[-1]["response"]
        self.require("P2 no deficit at the end", final["deficit_wh"] == 0, final["deficit_wh"])
        for row in self.get_final("standby")["intervals"]:
            self.require("CALL10 no deficit is reported", row["status"] != "deficit" or self.list_records("battery_fault"), row)

    def check_limits(self) -> None:
        for record in (record for record in self.records if record["kind"] == "reduce_schedule"):
            has_charge = any(s.kind == "schedule" and s.power_w < 0 and s.saved_at < record["sent_at"] < s.end for s in self.segments)
            self.require("TRD15 a smaller amendment is accepted", record["response"].get("code") != "capacity" or has_charge,
                         f"{record['sent_at']:.1f}", record["path"], record["response"].get("reason"))
        for site, spec in self.start["sites"].items():
            load_w = self.list_events(site, "reading")[-1]["reading"].get("load_w", 0)
            for record in self.list_events(site, "battery"):
                if record["t"] > self.start["at"] + 2 and not record["battery"].get("islanded"):
                    import_w = load_w - record["battery"].get("w", 0)
                    self.require("TRD9 import and export limits", -spec.get("export_limit_w", 1e12) - 1 <= import_w <=
                                 spec.get("import_limit_w", 1e12) + 1, site, record["t"], import_w, spec)

    def check_stops(self) -> None:
        """A stopped site in contact rests from 3 s after the answer until the request that resumes it is sent."""
        for stop in (change for change in self.changes if change["kind"] == "stop"):
            scope, start = stop["body"]["scope"], stop["answered_at"] + 3
            end = min((c["sent_at"] for c in self.changes if c["path"] == f"/v1/stops/{stop['result']['stop_id']}"), default=1e12)
            for site, spec in self.start["sites"].items() if start < end and not self.has_fault(start - 3, end) else []:
                if scope in (spec["region"], f"site:{site}"):
                    power_w = self.compute_peak_power(site, start, end)
                    self.require("a stopped site rests", power_w <= spec["rated_power_w"] * 0.005 + 1, site, start, end, power_w)

    def compute_running_fraction(self) -> float:
        """Returns the lowest decile of the fraction of sites that run, while the fleet is off zero. Pooling lowers it."""
        counts = sorted(count for count, power_w in zip(self.running_counts, self.power[None]) if power_w)
        return counts[len(counts) // 10] / len(self.history) if counts else 0

    def check_all(self) -> None:
        for check in (self.check_changes, self.build_segments, self.check_reads, self.check_envelopes, self.check_reserve,
                      self.check_cuts, self.check_telemetry, self.check_processes, self.sample_power, self.check_tracking,
                      self.check_settlement, self.check_ranges, self.check_calls, self.check_limits, self.check_service,
                      self.check_stops, self.check_leases, self.check_upgrade):
            check()

    def print_trace(self, start: float, end: float) -> None:
        events = [(c["answered_at"], c["kind"], c["path"], str(c["body"])[:150], c["result"].get("warnings")) for c in self.changes]
        events += [(f["start"], "fault", f["name"], round(f["end"], 1)) for f in self.list_records("fault")]
        events += [(f["start"], f["name"], f["site"], round(f["end"], 1)) for f in self.list_records("battery_fault")]
        events += [(self.convert_time(a["start"]), a["name"], a["message"]) for a in self.get_final("alarms")["alarms"] or []]
        reads = self.list_records("read_fleet")
        for position, instant in list(enumerate(self.times))[::10]:
            fleet = min(reads, key=lambda read: abs(read["answered_at"] - instant))["response"]
            events.append((instant, {scope: round(power[position] / 1000) for scope, power in self.power.items()},
                           [f"{s.trade}@{s.scope}:{s.power_w // 1000}" for s in self.list_active(instant)],
                           [fleet[field] for field in ("active_commitment_wh", "confirmed_reserve_wh", "tradable_wh")]))
        for event in sorted((event for event in events if start <= event[0] <= end), key=lambda event: event[0]):
            print(f"{event[0]:.1f}", *event[1:])


def main() -> int:
    checker = TradeChecker(sys.argv[1])
    checker.check_all()
    if "--trace" in sys.argv:
        checker.print_trace(*map(float, sys.argv[-2:]))
        return 0
    if "--trades" in sys.argv:
        for row in checker.get_final("settlement")["rows"]:
            print(row["trade"], row.get("region"), *(round(checker.convert_time(row[f]), 1) for f in ("start", "end")),
                  *(row[field] for field in ("requested_wh", "displaced_wh", "metered_wh", "status")))
        return 0
    print("distinct settlement rows:", checker.distinct_row_counts)
    print(f"running sites, lowest decile: {checker.compute_running_fraction():.0%}")
    return checker.print_report()


if __name__ == "__main__":
    sys.exit(main())
