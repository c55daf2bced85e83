# Following the guide under systemd

The units and the arm64 archive had never run. We followed the guide from the release archive in ten Debian 12 containers (systemd-nspawn, systemd 252
as PID 1, a private bridge): five centers, a spare, a workstation and three sites, one of them on the simulated SunSpec inverter.

The units needed no change. With the read-only root and empty capability set in force, these worked: a restart after SIGKILL, a stop (36 to 81 ms, exit code 0),
a reboot of every machine during an order, a rolling upgrade, the replacement of a dead node under its own name and of a live one, backup, restore, forced recovery and a new CA.
A removed node exits with 0 and stays stopped, also after a reboot.

Three steps of the documents failed.

| Step | Failure | Decision |
| --- | --- | --- |
| A machine's own name resolves to 127.0.1.1 | The node starts without an error, and nobody can reach it | The guide has the check and the edit. Listening on all interfaces by default would expose the peer port on a machine with a public one |
| A restored directory is installed like the first, with `cp -RT` | It merges with the earlier data, and the node restarts without end | The runbook moves the old directory away, and uses `mv -T`, which refuses to merge |
| A site enrolls again as root | The service cannot read its new key, and restarts without end | The guide enrolls as the service's user from the start |

Not covered: containers share the host's kernel, so a reboot resets neither the monotonic clock nor the page cache, and the host capped `LimitNOFILE` at 20,000.

The arm64 archive ran on Debian's 6.1 kernel under qemu-system-aarch64 with 8 emulated cores. `zephra demo --sites 100` delivered an order, took a backup and stopped cleanly.
The small rolling-restart scenario had no violation, with latencies up to 17 s. A first attempt with 500 sites, on 4 emulated cores of an overloaded host, timed out while starting them.
