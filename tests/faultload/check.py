"""Checks the output directory of load.py against the promises. Usage: check.py DIRECTORY"""
import bisect
import collections
import glob
import json
import os
import sys
from typing import Any

from harness import load_site_history, parse_time

EFFICIENCY, LEASE_SECONDS, SAMPLE_INTERVAL = 0.95, 30, 0.1
# The drift of a site's clock starts with its process, slightly before its boot record.
CLOCK_MODEL_ERROR = 0.02
# These faults cut off or stop sites or a majority. They excuse a tracking error until this many seconds after their end.
EXCUSED_SECONDS = {"power_loss": 12, "pause_nodes": 8, "isolate_minority": 10, "kill_sites": 8, "pause_sites": 8,
                   "cut_region": 12, "long_cut": 12, "long_outage": 12}


def get_index(response: Any) -> Any:
    return response["version"]["index"]


def has_version_7(probe: Any) -> bool:
    return "the request omits that direction" in probe["response"].get("reason", "")


def needs_upgrade(response: Any) -> bool:
    """Returns whether response refuses an operation or a field that its node or the cluster version lacks."""
    reason = response.get("reason", "")
    return reason.startswith("no operation ") or ": unexpected property" in reason or "until every voter" in reason


def compute_charge(battery_record: Any, instant: float) -> Any:
    battery, start = battery_record["battery"], battery_record["t"]
    until = min(max(battery.get("until", 0) / 1e9, start), instant)
    return battery["wh"] - (battery.get("drain_w", 0) * (until - start) + battery.get("idle_w", 0) * (instant - until)) / 3600


class PrefixMaximum:
    """Answers the highest value of the (time, value) pairs that precede a time."""

    def __init__(self, pairs: Any) -> None:
        self.times, self.values = [], [0]
        for instant, value in sorted(pairs):
            self.times.append(instant)
            self.values.append(max(value, self.values[-1]))

    def get_before(self, instant: float) -> Any:
        return self.values[bisect.bisect_left(self.times, instant)]


class Checker:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.records = [json.loads(line) for line in open(os.path.join(directory, "record.jsonl"))]
        self.start = self.records[0]
        self.history = load_site_history(directory, self.start["groups"])
        self.site_configs = {site["id"]: site for group in self.start["groups"]
                             for site in json.load(open(os.path.join(directory, group, "site.json")))["sites"]}
        self.check_counts, self.violations = collections.Counter(), collections.defaultdict(list)

    def require(self, promise: str, condition: Any, *detail: Any) -> None:
        self.check_counts[promise] += 1
        if not condition:
            self.violations[promise].append(" ".join(map(str, detail))[:500])

    def list_records(self, kind: str) -> Any:
        return [record for record in self.records if record["kind"] == kind and record.get("status", 200) == 200]

    def list_events(self, site: str, kind: str) -> Any:
        return [record for record in self.history[site] if kind in record]

    def check_changes(self) -> None:
        self.attempts, self.saved = collections.defaultdict(list), {}
        for record in self.records:
            if record.get("method", "GET") != "GET":
                self.attempts[record["key"]].append(record)
        final = {record["key"]: record for record in self.records if record["kind"] == "final_change"}
        for key, attempts in self.attempts.items():
            result = final[key]["response"]
            is_saved = final[key]["status"] == 200
            for attempt in attempts:
                response = attempt["response"]
                if attempt["status"] == 200:
                    self.require("P3 saved change survives", is_saved, key, response, result)
                    fields = ("version", "order_id", "call_id", "schedule_id", "raise_id", "refused_sites")
                    self.require("API3 one result for each key",
                                 not is_saved or all(response.get(f) == result.get(f) for f in fields), key, response, result)
                elif response.get("final"):
                    self.require("API7 refusal is never saved", not is_saved, key, response)
            if all(attempt["response"].get("outcome") == "refused" for attempt in attempts):
                self.require("API7 refusal is never saved", not is_saved, key, attempts[0]["response"])
            if is_saved:
                self.saved[key] = {**attempts[0], "result": result, "index": get_index(result),
                                   "sent_at": min(attempt["sent_at"] for attempt in attempts),
                                   "answered_at": min([a["answered_at"] for a in attempts if a["status"] == 200] +
                                                      [final[key]["answered_at"]])}
        self.changes = sorted(self.saved.values(), key=lambda change: change["index"])
        self.known_index = PrefixMaximum([(change["answered_at"], change["index"]) for change in self.changes] + [
            (read["answered_at"], get_index(read["response"])) for read in self.list_records("read_fleet")])
        for change in self.changes:
            self.require("R3 changes follow real time", change["index"] > self.known_index.get_before(change["sent_at"]),
                         change["key"])
        for read in self.records:
            if read["kind"] == "read_change" and read["key"] in self.saved and read["status"] in (200, 404):
                self.require("R3 change lookup", read["status"] == 200 or
                             read["sent_at"] < self.saved[read["key"]]["answered_at"], read)
        for kind, field in (("order", "orders"), ("call", "calls"), ("schedule", "schedules")):
            listed = sorted(item["id"] for item in self.list_records(f"final_{field}")[0]["response"][field] or [])
            expected = sorted(change["result"][f"{kind}_id"] for change in self.changes if change["kind"] == kind)
            self.require("R3 each trade exists once", listed == expected, field, listed, expected)
        audit_counts = collections.Counter((item.get("idempotency_key"), item.get("site_id"))
                                           for page in self.list_records("final_audit")
                                           for item in page["response"]["records"] if item["outcome"] == "saved")
        audit_maximum = collections.Counter()
        for (key, _), count in audit_counts.items():
            audit_maximum[key] = max(audit_maximum[key], count)
        for key, change in self.saved.items():
            is_later_signal_value = change["kind"] == "signal" and audit_maximum[key] == 0
            self.require("SEC14 audited once", audit_maximum[key] == 1 or is_later_signal_value, key, change["index"], change["sent_at"],
                         "count", audit_maximum[key])

    def check_reads(self) -> None:
        self.reserve_writes = {site: [(0, spec["client_reserve_wh"], 0)] for site, spec in self.start["sites"].items()}
        self.commitment_writes = [(0, self.start["commitment_wh"], 0)]
        observations = collections.defaultdict(list)
        for change in self.changes:
            if change["kind"] == "commitment":
                change["is_lowering"] = change["body"]["commitment_wh"] < self.commitment_writes[-1][1]
                self.commitment_writes.append((change["index"], change["body"]["commitment_wh"], change["sent_at"]))
            refused = {item["site_id"] for item in change["result"].get("refused_sites", [])}
            for item in change["body"]["reserves"] if change["kind"] == "reserve" else []:
                if item["site_id"] not in refused:
                    writes = self.reserve_writes[item["site_id"]]
                    change["is_lowering"] = change.get("is_lowering") or item["client_reserve_wh"] < writes[-1][1]
                    writes.append((change["index"], item["client_reserve_wh"], change["sent_at"]))
        for read in self.list_records("read_fleet"):
            index = get_index(read["response"])
            expected = [value for write_index, value, _ in self.commitment_writes if write_index <= index][-1]
            self.require("R3 fleet read is linearizable", index >= self.known_index.get_before(read["sent_at"]) and
                         read["response"]["settings"]["commitment_wh"] == expected, read["sent_at"], read["node"], index)
        self.site_reads = [(read, read["response"]) for read in self.list_records("read_site")] + [
            (read, site) for read in self.list_records("read_sites") for site in read["response"]["sites"]]
        for read, site in sorted(self.site_reads, key=lambda pair: pair[0]["answered_at"]):
            writes, seen = self.reserve_writes[site["id"]], observations[site["id"]]
            position = bisect.bisect_left(seen, (read["sent_at"],))
            lowest = max(self.known_index.get_before(read["sent_at"]), seen[position - 1][1] if position else 0,
                         get_index(site))
            first = bisect.bisect_left(writes, (lowest + 1,)) - 1
            matches = [index for index, value, sent_at in writes[first:]
                       if value == site["regular_reserve_wh"] and sent_at < read["answered_at"]]
            self.require("R3 site read is linearizable", matches, site["id"], read["sent_at"], "node", read["node"],
                         site["regular_reserve_wh"], "expected", writes[first])
            seen.append((read["answered_at"], max(matches[:1] + [lowest] + [index for _, index in seen[-1:]])))

    def convert_time(self, text: str) -> float:
        return parse_time(text) - self.start["wall_offset"]

    def compute_status_time(self, site: str, shown: Any) -> float:
        """Returns the true time of a status, from its site_timestamp and the configured error of that clock."""
        config = self.site_configs[site]
        boot_time = next(r["t"] for r in self.list_events(site, "boot") if r["boot"]["id"] == int(shown["boot_id"]))
        elapsed = self.convert_time(shown["site_timestamp"]) - config.get("clock_offset_ms", 0) / 1000 - boot_time
        return boot_time + elapsed / (1 + config.get("clock_drift_ppm", 0) / 1e6)

    def get_discharge_seconds(self, envelope: Any) -> float:
        """Returns the time after its anchor for which envelope may cause a discharge."""
        return LEASE_SECONDS

    def check_envelopes(self) -> None:
        self.readings = {site: {(r["reading"]["boot"], r["reading"]["seq"]): r for r in self.list_events(site, "reading")}
                         for site in self.history}
        raised = {site for change in self.changes if change["kind"] == "raise" for site in change["body"]["site_ids"]}
        self.anchor_times = {}
        for site, records in self.history.items():
            version, boot, is_new_boot, anchor_time, anchors = [0, 0], None, True, 0, []
            previous_reserve = 0
            for record in records:
                if "boot" in record:
                    boot, is_new_boot, anchor_time = record["boot"]["id"], True, 0
                elif "apply" in record:
                    envelope = record["apply"]
                    self.require("L1 version order", envelope["v"] > version or is_new_boot and envelope["v"] == version,
                                 site, record, version)
                    version, is_new_boot = envelope["v"], False
                    writes = self.reserve_writes[site]
                    expected = writes[bisect.bisect_left(writes, (version[1] + 1,)) - 1][1]
                    # A site that keeps its previous reserve (E5) states the envelope's beside it.
                    reserve = envelope.get("saved", envelope)["client"]
                    self.require("L1 envelope has the saved reserve",
                                 envelope["client"] in (reserve, max(reserve, previous_reserve)), site, record, previous_reserve)
                    previous_reserve = envelope["client"]
                    self.require("L1 envelope has the saved reserve",
                                 reserve == expected or site in raised and reserve > expected or
                                 any(0 < record["t"] - c["sent_at"] < 30 for c in self.changes if c["kind"] == "call"),
                                 site, record, expected)
                    anchor_time = max(anchor_time, self.readings[site][boot, envelope["anchor"]]["t"])
                    anchors.append((record["t"], anchor_time))
                elif record.get("battery", {}).get("w", 0) > 0 and not is_new_boot and not record["battery"].get("islanded"):
                    self.require("L2 discharge only under a lease",
                                 record["battery"]["until"] / 1e9 <= anchor_time + self.get_discharge_seconds(envelope), site, record)
            self.anchor_times[site] = PrefixMaximum(anchors)
            self.require("P3 last reserve is applied", version[1] >= self.reserve_writes[site][-1][0], site, version)
            self.require("P3 no earlier floor is kept at the end", "saved" not in envelope, site, envelope)
        for read, site in self.site_reads:
            if site["lease"] == "expired":
                anchor_time = self.anchor_times[site["id"]].get_before(read["sent_at"])
                self.require("L3 no early expiry", read["answered_at"] > anchor_time + LEASE_SECONDS, site["id"],
                             read["sent_at"], anchor_time)
            shown = site.get("reading")
            successor = shown and self.readings[site["id"]].get((int(shown["boot_id"]), shown["sequence"] + 1))
            if successor:
                # A suspended session sends statuses without readings, so a status can be newer than that successor.
                status_time = max(successor["t"], self.compute_status_time(site["id"], shown) + CLOCK_MODEL_ERROR)
                self.require("P5 age is not understated", shown["staleness_ms"] / 1000 + 0.002 >=
                             read["sent_at"] - status_time, site["id"], read["sent_at"], successor["t"], shown)

    def check_floors(self) -> Any:
        """Checks P1 at every record, and returns the sum of the held shares at each sample time."""
        end = self.list_records("end")[0]["drained_at"]
        times = [self.start["at"] + step * SAMPLE_INTERVAL for step in range(int((end - self.start["at"]) / SAMPLE_INTERVAL))]
        # A read can show a peak of shares that lasts less than SAMPLE_INTERVAL.
        times = sorted(times + [read[field] for read in self.list_records("read_fleet")
                                for field in ("sent_at", "answered_at") if read[field] < times[-1]])
        totals = [0.0] * len(times)
        for site, records in self.history.items():
            battery, base, share, active_floor, active_base, position = None, 0, 0, 0, None, 0
            total_floor, is_overlapping, applied_index, is_raised = 0, False, None, False
            for record in records:
                if battery:
                    # Across changes of the accounting mode, only the weaker mode is checked.
                    offset = 0 if is_overlapping or self.start.get("changes_settings") else active_base or 0
                    if battery["battery"].get("islanded") or battery["battery"].get("event"):
                        active_floor = 0
                    while position < len(times) and times[position] < record["t"]:
                        totals[position] += min(max(compute_charge(battery, times[position]) - offset, 0), share)
                        position += 1
                    charge = compute_charge(battery, record["t"])
                    # A pending floor follows the charge, so it has no guard band against self-discharge.
                    tolerance_wh = 0.01 if active_floor >= total_floor else 0.5
                    self.require("P1 charge is above the floor", charge >= active_floor - tolerance_wh, site, record["t"],
                                 charge, active_floor)
                if "battery" in record:
                    battery = record
                elif "apply" in record:
                    base, share = max(record["apply"]["maker"], record["apply"]["client"]), record["apply"]["share"]
                    is_overlapping = record["apply"].get("overlapping", False)
                    total_floor = max(base, share) if is_overlapping else base + share
                    active_base = base if active_base is None else active_base
                    # E2: a saved lowering counts although the site skips its envelope. A later raise is then pending.
                    for index, reserve_wh, _ in self.reserve_writes[site] if applied_index else []:
                        if applied_index < index <= record["apply"]["v"][1] and not is_raised:
                            active_base = min(active_base, max(record["apply"]["maker"], reserve_wh))
                    applied_index, writes = record["apply"]["v"][1], self.reserve_writes[site]
                    is_raised = record["apply"]["client"] > writes[bisect.bisect_left(writes, (applied_index + 1,)) - 1][1]
                if battery and active_base is not None:
                    charge = compute_charge(battery, record["t"])
                    active_floor = min(total_floor, max(active_floor, charge))
                    active_base = min(base, max(active_base, charge - share)) if "reading" in record else min(base, active_base)
        return times, [total * EFFICIENCY for total in totals]

    def check_reserve(self) -> Any:
        times, totals = self.check_floors()
        reads = sorted(self.list_records("read_fleet"), key=lambda read: read["answered_at"])
        answer_times = [read["answered_at"] for read in reads]
        calls = [change for change in self.changes if change["kind"] == "call"]
        tolerance_wh = len(self.history)

        def compute_required(read: Any, instant: float) -> Any:
            index = get_index(read["response"])
            commitment = min([read["response"]["active_commitment_wh"]] + [
                value for write_index, value, sent_at in self.commitment_writes if write_index > index and sent_at < instant])
            has_call = any("call" in claim.get("kind", "") for claim in read["response"]["claims"] or [])
            return commitment - sum(call["body"]["power_w"] * call["body"]["duration_ms"] / 3.6e6 for call in calls if
                                    call["sent_at"] < instant and (call["index"] > index or instant - call["sent_at"] < 90 and
                                                                   (has_call or "start" in call["body"])))

        for instant, total in zip(times, totals):
            position = bisect.bisect_left(answer_times, instant)
            if position:
                required = compute_required(reads[position - 1], instant)
                self.require("P2 shares cover the commitment", total + tolerance_wh >= required, instant, total, required)
        for read in reads:
            position = bisect.bisect_left(answer_times, read["sent_at"])
            if position:
                self.require("D5 only calls and operators lower the commitment", read["response"]["active_commitment_wh"] + 2 >=
                             compute_required(reads[position - 1], read["answered_at"]), read["sent_at"])
            window = totals[max(bisect.bisect_left(times, read["sent_at"]) - 2, 0):bisect.bisect(times, read["answered_at"]) + 2]
            if read["answered_at"] < times[-1]:
                self.require("E1 shown reserve is held", read["response"]["enforced_reserve_wh"] <= max(window) + tolerance_wh,
                             read["sent_at"], read["response"]["enforced_reserve_wh"], max(window))

    def check_cuts(self) -> None:
        for cut in self.list_records("region_cut"):
            for key, attempts in self.attempts.items():
                if all(cut["start"] < attempt["sent_at"] and attempt["answered_at"] < cut["end"] for attempt in attempts):
                    change = self.saved.get(key, {})
                    self.require("E5 no requested lowering in a split",
                                 not change.get("is_lowering") or change["answered_at"] > cut["end"], key, cut)
            indexes = [get_index(read["response"]) for read in self.list_records("read_fleet")
                       if cut["start"] + 5 < read["sent_at"] and read["answered_at"] < cut["end"]]
            for site in self.history:
                envelopes = [record["apply"] for record in self.list_events(site, "apply")]
                for previous, envelope in zip(envelopes, envelopes[1:]):
                    if indexes and previous["v"][1] >= min(indexes) and envelope["v"][1] <= max(indexes):
                        self.require("P4 no floor falls in a split", all(envelope[field] >= previous[field] for field in
                                     ("maker", "client", "share")), site, previous, envelope, cut)
            for site in self.start["groups"][cut["group"]] if cut["end"] - cut["start"] > LEASE_SECONDS else []:
                modes = [record for record in self.history[site] if record["t"] < cut["start"] + LEASE_SECONDS and
                         record.keys() & {"boot", "apply", "fallback"}]
                self.require("P4 fallback within 30 s", "apply" not in modes[-1], site, cut)

    def has_fault(self, start: float, end: float, counts_all: bool = False) -> bool:
        return any(fault["start"] < end and start < fault["end"] + EXCUSED_SECONDS.get(fault["name"], 3)
                   for fault in self.list_records("fault") if counts_all or fault["name"] in EXCUSED_SECONDS)

    def check_leases(self) -> None:
        """Neither the failure of a minority nor the upgrade of a node ends a lease."""
        for site in self.history:
            ends = [record["t"] for record in self.list_events(site, "fallback") if not self.has_fault(record["t"], record["t"])]
            self.require("L6 no lease ends beside a working majority", not ends, site, ends)

    def check_telemetry(self) -> None:
        drained_at = self.list_records("end")[0]["drained_at"]
        for read in (record for record in self.records if record["kind"] == "final_meter"):
            self.require("T1 store is readable", read["status"] == 200, read)
            for data in read["response"].get("sites", []):
                site, produced = data["site_id"], self.readings[data["site_id"]]
                stored = [((int(run["boot_id"]), run["first_sequence"] + offset), values) for run in data["runs"]
                          for offset, values in enumerate(zip(run["charge_wh"], run["charged_wh"], run["discharged_wh"]))]
                self.require("T1 no duplicate reading", len(stored) == len(dict(stored)), site, read["node"])
                missing = {identity for identity, record in produced.items() if record["t"] < drained_at} - set(dict(stored))
                self.require("T1 no lost reading", not missing, site, "node", read["node"], sorted(missing))
                self.require("T1 no altered reading", all(identity in produced and values == tuple(
                    produced[identity]["reading"].get(field, 0) for field in ("wh", "in_wh", "out_wh"))
                    for identity, values in stored), site, read["node"])
                for column, field in ((1, "charged_wh"), (2, "discharged_wh")):
                    registers = [values[column] for _, values in stored] or [0]
                    self.require("P6 totals equal the registers", data["lifetime"][field] == max(registers) - min(registers),
                                 site, read["node"], data["lifetime"], max(registers) - min(registers))

    def compute_peak_power(self, site: str, start: float, end: float) -> float:
        """Returns the battery's highest absolute power in W from start to end, blackout supply included."""
        records = self.list_events(site, "battery")
        return max((abs(record["battery"].get("w", 0)) for record, following in zip(records, records[1:] + [{"t": 1e12}])
                    if record["t"] <= end and start < min(following["t"], record["battery"].get("until", 0) / 1e9)), default=0)

    def get_upgrade_time(self) -> float:
        """Returns the time from which every node runs the new release."""
        return max((fault["end"] for fault in self.list_records("fault") if fault["name"] == "upgrade_node"), default=0)

    def check_service(self) -> None:
        """A site that is shown as out_of_service rests until the first request that returns it to service is sent."""
        for read, site in self.site_reads:
            if site["service"] != "out_of_service":
                continue
            returned_at = min((change["sent_at"] for change in self.changes if change["index"] > get_index(site) and
                               change["path"] == f"/v1/sites/{site['id']}/service" and change["body"]["in_service"]), default=1e12)
            start = min(read["answered_at"], max(returned_at, read["sent_at"]))
            power_w = self.compute_peak_power(site["id"], start, max(start, returned_at))
            self.require("S5 a site out of service is at rest", power_w == 0, site["id"], start, returned_at, power_w)

    def check_upgrade(self) -> None:
        probes = self.list_records("version_probe")
        for probe in probes:
            if not probe["is_upgraded"]:
                self.require("R4 no version 7 beside an old voter", probe["http_status"] == 200, probe)
        if self.start.get("upgrades"):
            self.require("R4 the cluster reaches version 7", has_version_7(probes[-1]), probes[-1])
            for request in (record for record in self.records if "method" in record):
                self.require("R4 an upgrade refuses no earlier request", not needs_upgrade(request["response"]), request)

    def check_processes(self) -> None:
        failures = self.list_records("failure")
        self.require("no crash or hang", not failures, failures)
        for path in glob.glob(os.path.join(self.directory, "*.log")):
            lines = [line for line in open(path, errors="replace") if "diverged" in line or
                     "panic serving" in line and "error marshaling response" not in line or
                     line.startswith(("panic", "fatal", "WARNING: DATA RACE"))]
            self.require("R4 no divergence or panic", not lines, os.path.basename(path), lines[:1])

    def check_all(self) -> None:
        for check in (self.check_changes, self.check_reads, self.check_envelopes, self.check_reserve, self.check_cuts,
                      self.check_leases, self.check_telemetry, self.check_service, self.check_upgrade, self.check_processes):
            check()

    def print_report(self) -> int:
        """Returns the exit code."""
        print("saved changes:", dict(collections.Counter(change["kind"] for change in self.changes)))
        print("attempts:", dict(collections.Counter(attempt["response"].get("code", "saved")
                                                    for attempts in self.attempts.values() for attempt in attempts)))
        print("faults:", dict(collections.Counter(fault["name"] for fault in self.list_records("fault"))))
        for promise, count in sorted(self.check_counts.items()):
            print(f"{len(self.violations[promise]):5} of {count:7} violated: {promise}")
            for detail in self.violations[promise][:4]:
                print("        ", detail)
        return int(any(self.violations.values()))


def main() -> int:
    checker = Checker(sys.argv[1])
    checker.check_all()
    return checker.print_report()


if __name__ == "__main__":
    sys.exit(main())
