"""Shows that every check of feature_check.py can fail. Usage: feature_self_test.py DIRECTORY

The record needs an observation for each check, as from a run of some minutes with the faults long_cut and kill_minority.
A corruption for whose check the record has none is reported.
"""
import sys
from typing import Any

from feature_check import FeatureChecker
from self_test import CORRUPTIONS, get_first, run_corruptions, violates

CORRUPTIONS.clear()


def set_power(checker: FeatureChecker, region: str, power_w: int) -> None:
    for site in checker.start["groups"][region]:
        for record in checker.list_events(site, "battery"):
            record["battery"].update(w=power_w, until=(record["t"] + 100) * 1e9)


def list_responses(checker: FeatureChecker, kind: str) -> list[Any]:
    return [record["response"] for record in checker.list_records(kind)]


@violates("G1 a site discharges only for its scopes", "G2 an enforced limit holds", "G3 a site that a stop does not list rests",
          "G3 a listed site stops trading by the stated time", "F1 no part is delivered twice", "C1 power follows the base and the value")
def discharge_always(checker: FeatureChecker) -> None:
    for region in checker.start["groups"]:
        set_power(checker, region, 200_000)
    report = get_first(checker, "read_stop")["response"]
    report.update(scope="fleet", running_sites=[{"site_id": "north-0", "cause": "no_contact"}])


@violates("F1 a covered sale continues without the center")
def deliver_nothing(checker: FeatureChecker) -> None:
    set_power(checker, "east", 0)


@violates("G1 a read shows the saved group")
def show_other_group(checker: FeatureChecker) -> None:
    get_first(checker, "read_site")["response"]["group"] = "north/c"


@violates("G1 a silent site stays in its group")
def move_at_once(checker: FeatureChecker) -> None:
    for site in list_responses(checker, "read_site"):
        site["group"] = site.pop("next_group", site.get("group", ""))


@violates("G3 a stop reaches the sites in contact")
def miss_stop(checker: FeatureChecker) -> None:
    for report in list_responses(checker, "read_stop"):
        report["running_sites"] = [{"site_id": "north-0", "cause": "unacknowledged"}]


@violates("G3 a stop lasts until it is resumed")
def lose_stop(checker: FeatureChecker) -> None:
    get_first(checker, "read_stop")["status"] = 404


@violates("G2 a read shows the saved limit", "G2 a limit is enforced within 10 s")
def show_other_limit(checker: FeatureChecker) -> None:
    for report in list_responses(checker, "read_limit"):
        report.update(state="saved", discharge_w=1)


@violates("C1 a base never changes")
def change_base(checker: FeatureChecker) -> None:
    list_responses(checker, "read_award")[1]["bases"][0]["power_w"] += 1


@violates("C1 a value is within its award")
def exceed_award(checker: FeatureChecker) -> None:
    for record in checker.records:
        if record["kind"] == "award":
            record["body"]["intervals"][0].update(up_w=0, down_w=0)


@violates("the stream misses no change", "the stream repeats no change", "the stream has only saved changes", "the stream follows the log")
def repeat_event(checker: FeatureChecker) -> None:
    events = [event for event in checker.list_records("event_change") if event["data"].get("idempotency_key", "").startswith("key-")]
    events[-1]["data"] = {**events[0]["data"], "version": {"index": 1}}


@violates("a cursor stays valid")
def expire_cursor(checker: FeatureChecker) -> None:
    get_first(checker, "stream")["http_status"] = 410


@violates("an export has the true values", "the exports of a cursor have each reading once")
def repeat_row(checker: FeatureChecker) -> None:
    rows = checker.read_exports()
    checker.read_exports = lambda: [*rows, {**rows[0], "charge_wh": "1"}]


@violates("R7 the replacement finishes")
def refuse_finish(checker: FeatureChecker) -> None:
    for record in checker.list_records("authority"):
        record["exit_code"] = 1


@violates("R7 every site switches before the finish", "R7 no node presents the previous authority")
def keep_authority(checker: FeatureChecker) -> None:
    get_first(checker, "previous_authority")["is_trusted"] = True
    for record in checker.list_events("north-0", "session"):
        record["session"].pop("authority", None)


if __name__ == "__main__":
    sys.exit(run_corruptions(FeatureChecker))
