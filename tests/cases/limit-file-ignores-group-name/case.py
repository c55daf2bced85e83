"""docs/power-limits.md: a limit file that names another group is refused.

The file names north/feeder-8 in the columns region and group, as a site list does, and is set for north/feeder-7.
TRIGGER=site sets the file of site-8 for site:site-7. CONTROL=1 writes the group as a whole path.
"""

import os
import time
from pathlib import Path

from cluster import format_time, start_cluster
from verdict import SetupError, WrongResultError, run_case


def check_case(binary_directory: Path, is_control: bool) -> str:
    columns, cells, scope = "region,group", "north,feeder-8", "north/feeder-7"
    if is_control:
        columns, cells = "group", "north/feeder-8"
    elif os.environ.get("TRIGGER") == "site":
        columns, cells, scope = "site_id", "site-8", "site:site-7"
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"site-7": "north/feeder-7", "site-8": "north/feeder-8"})
        cluster.start_sites(["site-7", "site-8"])
        start_s = int(time.time()) // 1800 * 1800
        rows = [f"{format_time(start_s + index * 1800)},{cells},200" for index in range(2)]
        name = cluster.write_file("limit.csv", "\n".join([f"start,{columns},discharge kW", *rows]) + "\n")
        result = cluster.run_command("limits", "set", "feeder", name, "--scope", scope, "--default-discharge", "10kW")
        if result.exit_code != 0 and "feeder-8" not in result.output and "site-8" not in result.output:
            raise SetupError(f"the refusal has another cause: {result.output}")
        if result.exit_code == 0:
            raise WrongResultError(f"expected a refusal of rows for {cells} with --scope {scope}, actual exit code 0")
        return "the file is refused"


run_case(check_case)
