"""docs/power-limits.md: a limit file that names another region or group is refused.

The file of north/feeder-8 is loaded for north/feeder-7, and names its scope in the column `group` or `scope`.
CONTROL=1 names that column `region`.
"""

import time
from pathlib import Path

from cluster import format_time, start_cluster
from verdict import WrongResultError, run_case

OPTIONS = ("--scope", "north/feeder-7", "--default-discharge", "10kW")


def check_case(binary_directory: Path, is_control: bool) -> str:
    with start_cluster(binary_directory) as cluster:
        cluster.import_sites({"site-1": "north/feeder-7", "site-2": "north/feeder-8"})
        ignored_headings = []
        for heading in ("region",) if is_control else ("group", "scope"):
            rows = [f"{format_time(time.time() // 1800 * 1800 + offset)},north/feeder-8,2000" for offset in (0, 1800)]
            file_name = cluster.write_file("limit.csv", "\n".join([f"start,{heading},discharge kW", *rows, ""]))
            if "feeder-8" not in cluster.run_command("limits", "set", heading, file_name, *OPTIONS).output:
                ignored_headings.append(heading)
        cluster.run_command("limits", "list")
        if ignored_headings:
            raise WrongResultError(f"expected a refusal that names feeder-8, actual none for {ignored_headings}")
        return "the answer names feeder-8"


run_case(check_case)
