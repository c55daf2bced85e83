# An independent load and checker

A model tester wrote these without the product's own simulator and checker. No test runs them.

Needs Python 3.11, `ip`, `unshare`, `nsenter`, and the right to create network namespaces. Each node and each region runs in
its own namespace behind a router, which cuts links silently. One command runs a load and checks its record:

    ./run.sh BIN_DIRECTORY reserves SECONDS SEED [--voters 3 --region-size 10 --no-contingency]
    ./run.sh BIN_DIRECTORY trades SECONDS SEED [--profile ample|tight] [--faults none|center|all] [--operator] [--settings] [--limits] [--batteries] [--separate]
                                               [--stops] [--offline] [--region-size 80 --power-scale 0.2 --size-sigma 1.5]

With `--upgrade-to NEW_BIN_DIRECTORY`, either load restarts one node from that directory after each fault, and last one of the
site groups. The other groups keep the old release.

The exit code is 0 with no violation, 1 with one, and 2 if the setup failed. `KEEP_DIRECTORY` names the output, and replaces it.
The seed fixes the fleet and the distributions' stream, but threads share that stream, so a run is not repeated exactly.

- `reserves` (`load.py`, `check.py`): skewed reserve changes, reads and retries under all faults. `check.py DIRECTORY --self-test`
  corrupts the record in 17 ways.
- `trades` (`trade_load.py`, `trade_check.py`): orders, schedules, signals and calls. It adds tracking, sales, calls, limits and settlement
  to the checks of `check.py`. `trade_check.py DIRECTORY --trace START END` prints a timeline, and `--trades` the settlement.
  `--separate` trades only orders that do not overlap, so that every row's range is compared with the true energy.
  On such a record, `trade_check.py DIRECTORY --self-test` corrupts the settlement in 9 ways.
  Dispatch pools only small targets in a fleet of 256 sites or more, so use `--region-size` and `--power-scale` together for that. The checker
  prints the fraction of sites that ran.
- `harness.py` has the cluster and the faults.

Limits of the checker:

- A short sale is excused by any later call, raise, drain, amendment or setting.
- It does not model the level reached under a pending `stacked`, and accepts any client reserve within 30 s of a call.
- The `tight` profile checks only an excess of power. It reports every `raise_late`, also for a raise that could not be met.
- It knows no true energy for a signal or for overlapping trades, and checks only that their `complete` rows do not change.
  A later signal of the same scope may extend a `complete` signal row.
- It knows no offline timetable, so use `--offline` only with faults that end no lease, such as `center`.
- In an upgrade, it checks ranges and `out_of_service` only from the restart of the last node.
- The self-test of `trade_check.py` covers only the ranges. No clock step, membership change, retirement, tariff or price is in the load.
