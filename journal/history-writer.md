# Recording without system calls

## Problem

An envelope cost a site two history writes under one process-wide mutex, and a write to the battery state file under its inode lock.
In a packed process, all sites queued for these locks on every order. The records must still survive SIGKILL, and precede their effects.

## Options

| Option | Result |
| --- | --- |
| One `write` for each record | 2.3 to 2.6 µs a record on 1 core, and 2.8 µs on 8: serial. 16,000 sites need 90 ms for one order. |
| Buffer, and flush later | Reasoned only. It loses the records before a kill. |
| A file for each site | Reasoned only. It doubles the file descriptors. |
| One mapping with an atomic offset | Reasoned only. A kill leaves holes of zero bytes, and all cores fault on the same page. |
| A mapped 32 KiB block for each 16 sites | Chosen. 0.92 to 0.94 µs on 1 core, and 0.30 to 0.34 µs on 8. |

The figures are three runs of `BenchmarkParallelAppend` on a busy machine. [site-wakeups.md](site-wakeups.md) has the effect on whole runs.

## Keeping the file valid

A block enters the file through one `write`: its first record, spaces, and a newline. A later record replaces spaces with a newline and itself.
Between records, the file is therefore plain JSON Lines with trailing spaces. Python's `json.loads` accepted all 15,398 lines
of a run of `every-action.yaml`, whose site processes all end by SIGKILL.

A kill can fall inside the copy. The line starts with `#` until it is complete, so a reader can tell an interrupted write from corruption.
Page faults are taken before the copy, because a fatal signal is delivered on the return from one. Timestamps are read as before, one for each record.

The costs: the file changes in place, so a copy of a running site's file can have gaps; and a stalled disk blocks in a page fault, which
holds a processor. Only test runs set `history_file`.

A battery's slot holds two states and a one-byte index that is stored last. The spool is not mapped, because a stalled disk must not stop control.
