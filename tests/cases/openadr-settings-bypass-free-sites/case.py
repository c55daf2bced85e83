"""G2, docs/openadr.md: settings that drop the mapping of a limit in force need --free-sites.

An event limits the discharge of north. An operator disables the client, which keeps the limit, and then saves settings
that map another payload type instead. CONTROL=1 saves them without disabling the client.
TRIGGER=default has a limit from default_w alone, and saves the mapping without default_w; its control keeps default_w.
"""

import json
import os
import time
from pathlib import Path

from cluster import start_cluster
from openadr import EXPORT_LIMIT, create_event, set_server_state, start_server
from verdict import WrongResultError, run_case, wait_until

MAPPING = {"payload_type": EXPORT_LIMIT, "action": "discharge_limit", "scale": 1000, "scope": "north"}


def check_case(binary_directory: Path, is_control: bool) -> str:
    has_default = os.environ.get("TRIGGER") == "default"
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"site-1": "north"})
        mapping = MAPPING | {"default_w": 40_000} if has_default else MAPPING
        settings_name = start_server(cluster, [mapping])
        cluster.run_setup_command("openadr", "set", settings_name)
        if has_default:
            next_mapping = mapping if is_control else MAPPING
        else:
            next_mapping = MAPPING | {"payload_type": "EXPORT_CAPACITY_SUBSCRIPTION"}
            set_server_state(cluster, [create_event("limit", time.time() - 60, 3600, {EXPORT_LIMIT: 40})])
        wait_until(lambda: bool(cluster.get_json("/v1/limits")["limits"]), 20, "the limit is saved")
        if not is_control and not has_default:
            cluster.run_setup_command("openadr", "disable")
        settings = json.loads((cluster.directory / settings_name).read_text()) | {"mappings": [next_mapping]}
        cluster.run_command("openadr", "set", cluster.write_file(settings_name, json.dumps(settings)))
        time.sleep(5)
        if not cluster.get_json("/v1/limits")["limits"]:
            raise WrongResultError("expected the limit openadr-discharge, actual no limit")
        return "the limit is in force"


run_case(check_case)
