"""Shows that every check can fail, by corrupting the record of `trade_load.py --scripted`. Usage: self_test.py DIRECTORY"""
import ast
import inspect
import os
import sys
import tempfile
from collections.abc import Callable
from typing import Any

from check import Checker
from trade_check import TradeChecker

Corruption = Callable[[Any], None]
CORRUPTIONS: list[tuple[Corruption, tuple[str, ...]]] = []


def violates(*promises: str) -> Callable[[Corruption], Corruption]:
    """Registers a corruption after which the check of each of promises must fail."""
    def register(corruption: Corruption) -> Corruption:
        CORRUPTIONS.append((corruption, promises))
        return corruption
    return register


def list_promises(checker_classes: tuple[type, ...]) -> set[str]:
    """Returns the literal first argument of each call of require in the checkers."""
    trees = [ast.parse(inspect.getsource(checker)) for checker in checker_classes]
    return {node.args[0].value for tree in trees for node in ast.walk(tree)
            if isinstance(node, ast.Call) and isinstance(node.func, ast.Attribute) and node.func.attr == "require"
            and isinstance(node.args[0], ast.Constant) and isinstance(node.args[0].value, str)}


def get_first(checker: TradeChecker, kind: str) -> Any:
    return checker.list_records(kind)[0]


def get_changed_site(checker: TradeChecker) -> Any:
    return get_first(checker, "reserve")["body"]["reserves"][0]["site_id"]


def list_all_events(checker: TradeChecker, kind: str) -> list[Any]:
    return [record for site in checker.history for record in checker.list_events(site, kind)]


def get_settled_row(checker: TradeChecker, trade_kind: str) -> Any:
    return next(row for row in checker.get_final("settlement")["rows"] if row["trade"].startswith(trade_kind))


def list_complete_rows(checker: TradeChecker) -> list[Any]:
    reports = [read["response"] for read in checker.list_records("read_settlement")]
    return [row for report in reports for row in report.get("sites") or report.get("rows") or [] if row["status"] == "complete"]


@violates("P3 saved change survives")
def lose_change(checker: TradeChecker) -> None:
    get_first(checker, "final_change")["status"] = 404


@violates("API3 one result for each key")
def change_result(checker: TradeChecker) -> None:
    get_first(checker, "reserve")["response"]["version"]["index"] += 1


@violates("API7 refusal is never saved")
def refuse_saved_change(checker: TradeChecker) -> None:
    get_first(checker, "reserve").update(status=409, response={"outcome": "refused", "final": True})


@violates("API7 refusal is never saved")
def refuse_saved_change_as_unknown(checker: TradeChecker) -> None:
    """Only a node of a6bdb883 may answer like this."""
    change = get_first(checker, "reserve")
    checker.records.append({**change, "status": 404, "response": {"outcome": "refused", "final": True, "reason": "no operation POST"}})


@violates("R3 changes follow real time")
def send_first_change_last(checker: TradeChecker) -> None:
    end = get_first(checker, "end")["drained_at"]
    get_first(checker, "reserve").update(sent_at=end, answered_at=end)


@violates("R3 change lookup")
def hide_saved_change(checker: TradeChecker) -> None:
    get_first(checker, "read_change")["status"] = 404


@violates("R3 each trade exists once")
def duplicate_order(checker: TradeChecker) -> None:
    checker.get_final("orders")["orders"] *= 2


@violates("SEC14 audited once")
def duplicate_audit_log(checker: TradeChecker) -> None:
    checker.get_final("audit")["records"] *= 2


@violates("R3 fleet read is linearizable")
def return_stale_fleet(checker: TradeChecker) -> None:
    checker.list_records("read_fleet")[-1]["response"]["version"]["index"] = 1


@violates("R3 site read is linearizable")
def return_stale_reserve(checker: TradeChecker) -> None:
    for site in checker.list_records("read_sites")[-1]["response"]["sites"]:
        site["regular_reserve_wh"] = checker.start["sites"][site["id"]]["client_reserve_wh"]


@violates("P3 no earlier floor is kept at the end")
def keep_last_floors(checker: TradeChecker) -> None:
    envelope = checker.list_events(get_changed_site(checker), "apply")[-1]["apply"]
    envelope["saved"] = {"client": envelope["client"]}


@violates("L1 version order", "P3 last reserve is applied")
def apply_first_version_last(checker: TradeChecker) -> None:
    applies = checker.list_events(get_changed_site(checker), "apply")
    applies[-1]["apply"]["v"] = applies[0]["apply"]["v"]


@violates("L1 envelope has the saved reserve")
def apply_wrong_reserve(checker: TradeChecker) -> None:
    list_all_events(checker, "apply")[0]["apply"]["client"] -= 1


@violates("L2 discharge only under a lease")
def extend_commands(checker: TradeChecker) -> None:
    for record in list_all_events(checker, "battery"):
        record["battery"]["until"] = (record["t"] + 31) * 1e9


@violates("L3 no early expiry")
def expire_lease(checker: TradeChecker) -> None:
    checker.list_records("read_sites")[-1]["response"]["sites"][0]["lease"] = "expired"


@violates("P5 age is not understated")
def delay_site_reads(checker: TradeChecker) -> None:
    for read in checker.list_records("read_site"):
        read.update(sent_at=read["sent_at"] + 3, answered_at=read["answered_at"] + 3)


@violates("P1 charge is above the floor")
def empty_battery(checker: TradeChecker) -> None:
    for record in checker.list_events(get_changed_site(checker), "battery")[1:]:
        record["battery"]["wh"] = 0


@violates("P2 shares cover the commitment")
def remove_shares(checker: TradeChecker) -> None:
    for record in list_all_events(checker, "apply"):
        record["apply"]["share"] //= 2


@violates("D5 only calls and operators lower the commitment")
def lower_commitment(checker: TradeChecker) -> None:
    checker.list_records("read_fleet")[1]["response"]["active_commitment_wh"] -= 10


@violates("E1 shown reserve is held")
def overstate_reserve(checker: TradeChecker) -> None:
    for read in checker.list_records("read_fleet"):
        read["response"]["enforced_reserve_wh"] *= 1.02


@violates("E5 no requested lowering in a split", "P4 no floor falls in a split", "P4 fallback within 30 s")
def claim_region_cut(checker: TradeChecker) -> None:
    end = get_first(checker, "end")["drained_at"]
    checker.records.append({"kind": "region_cut", "group": "north", "start": checker.start["at"] - 6, "end": end})


@violates("T1 store is readable")
def fail_meter_read(checker: TradeChecker) -> None:
    get_first(checker, "final_meter")["status"] = 500


@violates("T1 no duplicate reading")
def duplicate_readings(checker: TradeChecker) -> None:
    checker.get_final("meter")["sites"][0]["runs"] *= 2


@violates("T1 no lost reading")
def lose_readings(checker: TradeChecker) -> None:
    checker.get_final("meter")["sites"][0]["runs"].pop(0)


@violates("T1 no altered reading")
def alter_reading(checker: TradeChecker) -> None:
    checker.get_final("meter")["sites"][0]["runs"][0]["charge_wh"][0] += 1


@violates("P6 totals equal the registers")
def alter_total(checker: TradeChecker) -> None:
    checker.get_final("meter")["sites"][0]["lifetime"]["charged_wh"] += 1


@violates("S5 a site out of service is at rest", "a stopped site rests")
def charge_all_batteries(checker: TradeChecker) -> None:
    for record in list_all_events(checker, "battery"):
        record["battery"].update(w=-10_000, until=(record["t"] + 1000) * 1e9)


@violates("R4 no version 7 beside an old voter", "R4 the cluster reaches version 7",
          "R4 an upgrade refuses no earlier request")
def refuse_requests_in_an_upgrade(checker: TradeChecker) -> None:
    checker.start["upgrades"] = True
    refusal = {"reason": "awards are refused until every voter is upgraded"}
    checker.records.append({"kind": "version_probe", "is_upgraded": False, "http_status": 409, "response": refusal})
    checker.records.append({"kind": "read_award", "method": "GET", "status": 409, "response": refusal})


@violates("no crash or hang")
def report_crash(checker: TradeChecker) -> None:
    checker.records.append({"kind": "failure", "detail": "process 1 exited with 2"})


@violates("R4 no divergence or panic")
def log_panic(checker: TradeChecker) -> None:
    with open(os.path.join(checker.directory, "1.log"), "w") as log:
        log.write("panic: runtime error\n")


@violates("TRD3 D4 power follows the target", "SET1 settled total equals the batteries'",
          "CALL7 delivered energy left the batteries")
def halve_battery_power(checker: TradeChecker) -> None:
    for record in list_all_events(checker, "battery"):
        record["battery"]["w"] = record["battery"].get("w", 0) // 2


@violates("SET1 every trade is settled")
def remove_settled_order(checker: TradeChecker) -> None:
    checker.get_final("settlement")["rows"].remove(get_settled_row(checker, "order"))


@violates("SET3 rows become final")
def reopen_settled_order(checker: TradeChecker) -> None:
    get_settled_row(checker, "order")["status"] = "in_progress"


@violates("SET4 requested energy")
def double_requested_energy(checker: TradeChecker) -> None:
    get_settled_row(checker, "order")["requested_wh"] *= 2


@violates("SET2 a feasible trade is metered or displaced", "TRD11 an accepted schedule is delivered",
          "TRD16 a short sale has an alarm")
def remove_sold_energy(checker: TradeChecker) -> None:
    get_settled_row(checker, "schedule")["metered_wh"] = 0


@violates("SET a complete row never changes")
def change_complete_rows(checker: TradeChecker) -> None:
    for index, row in enumerate(list_complete_rows(checker)):
        row["metered_wh"] += index


@violates("SET a final row has a range")
def remove_range(checker: TradeChecker) -> None:
    del list_complete_rows(checker)[0]["metered_low_wh"]


@violates("SET the estimate is in the range",
          *(f"SET the range by {grouping} contains the true energy" for grouping in ("trade", "interval", "site")))
def shift_ranges(checker: TradeChecker) -> None:
    for row in list_complete_rows(checker):
        row["metered_low_wh"] = row["metered_high_wh"] = row["metered_high_wh"] + 100


@violates("CALL4 duration")
def shorten_call_duration(checker: TradeChecker) -> None:
    checker.get_final("calls")["calls"][0]["duration_ms"] = 2000


@violates("CALL7 figures come from the meters", "CALL7 a short call has an alarm", "D5 CALL1 a covered call gets its energy")
def remove_called_energy(checker: TradeChecker) -> None:
    call = checker.get_final("calls")["calls"][0]
    call.update(delivered_wh=0, shortfall_wh=call["delivered_wh"])
    checker.get_final("alarms")["alarms"] = []


@violates("CALL9 OPS1 P2 no alarm of a missed deadline or floor")
def add_floor_alarm(checker: TradeChecker) -> None:
    start = get_settled_row(checker, "order")["start"]
    checker.get_final("alarms")["alarms"] = [{"name": "site_below_floor", "message": "", "start": start}]


@violates("P2 no deficit at the end")
def add_final_deficit(checker: TradeChecker) -> None:
    checker.list_records("read_fleet")[-1]["response"]["deficit_wh"] = 1


@violates("CALL10 no deficit is reported")
def report_deficit(checker: TradeChecker) -> None:
    checker.get_final("standby")["intervals"][0]["status"] = "deficit"


@violates("TRD15 a smaller amendment is accepted")
def refuse_amendment(checker: TradeChecker) -> None:
    get_first(checker, "reduce_schedule").update(status=409, response={"code": "capacity", "outcome": "refused"})


@violates("TRD9 import and export limits")
def forbid_export(checker: TradeChecker) -> None:
    for spec in checker.start["sites"].values():
        spec["export_limit_w"] = 0


@violates("L6 no lease ends beside a working majority")
def end_lease(checker: TradeChecker) -> None:
    checker.history[get_changed_site(checker)].append({"t": 1e9, "fallback": {}})


def list_violated(checker: TradeChecker, corruption: Corruption) -> set[str]:
    with tempfile.TemporaryDirectory() as checker.directory:
        corruption(checker)
        checker.check_all()
    return {promise for promise, details in checker.violations.items() if details}


def run_corruptions(*checker_classes: type) -> int:
    """Checks the record with the last class, and requires a corruption for each check that any of them defines."""
    directory, detected = sys.argv[1], set()
    errors = [f"violated without a corruption: {promise}" for promise in list_violated(checker_classes[-1](directory), lambda _: None)]
    for corruption, promises in CORRUPTIONS:
        violated = list_violated(checker_classes[-1](directory), corruption)
        errors += [f"{corruption.__name__} does not violate: {promise}" for promise in promises if promise not in violated]
        detected |= violated & set(promises)
    registered = {promise for _, promises in CORRUPTIONS for promise in promises}
    errors += [f"no corruption is registered for: {promise}" for promise in sorted(list_promises(checker_classes) - registered)]
    print(*errors, f"{len(detected)} checks failed on a corrupted record", sep="\n")
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(run_corruptions(Checker, TradeChecker))
