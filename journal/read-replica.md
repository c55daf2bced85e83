# The read replica

**Problem.** Every pass over the fleet held the lock for which orders wait, and some ran for each request. Times are for
250,000 synthetic sites, one run each on a loaded machine:

| Pass | Time | How often | Now |
| --- | ---: | --- | --- |
| Equipment scan | 8.6 ms | Each reserve change | A sum. A sweep refreshes it every 2 s, in parts. |
| Leased reserve | Not timed | Each lease entry | The confirmed total, less a list of doubtful sites |
| Split check | 8.4 ms | Up to 10 for each decision | A task |
| Allocation | 49 ms | Every 2.5 s | A task |
| Fleet status; alarms | 34; 22 ms | Each batch, or each read of an order; each second | Once for each shared view |
| Supply of an estimate | 91 ms | Each order | Read in pages as before, and shared for 40 times its cost |
| Snapshot | 570 ms | Each checkpoint, while nothing was applied | A clone (135 ms) and its encoding, in the background |
| State hash | 1 ms | Each second | Unchanged |

The floor of any pass is the memory that it reads. Copying the statuses takes 11 ms, so a pass is within four times of
that. Faster passes could not have removed the wait, and the work went into moving and sharing them.

## Options

| Option | Why not |
| --- | --- |
| Read every pass in pages | A sum over pages can show a reserve that never existed, and the allocator needs one state. |
| Clone the state under the lock | It takes 135 ms for each view. |
| Copy only the changed rows | Every writer would have to report its rows, and one omission is a silent wrong answer. |
| Keep every sum incrementally | Reachability and leases change with time alone, and there are over 30 alarm rules. |
| **Apply each entry to a second state** | Chosen. It costs a second decode and apply, and the state's memory again. |

Only the chosen one was built. Statuses need not be of one instant, so a view copies them in pages.

Reads that wait share one view and its memoized results. A read never gets a view that began before it, so reads stay
linearizable. A batch is followed by a pause of seven times its cost, and beyond 512 waiting reads the rest are refused.
Tasks never pause for reads.

## Tasks

Allocation, raises and the split checks run on a copy of the leader's memory, and the next round adopts the result. Each
kind pauses for nine times its own duration, which replaced four timeouts that grew with the fleet. These hazards needed
rules:

- Evidence ages during a task. After 250 ms it is checked again on the live statuses, which is a pass under the lock.
- Entries are applied during a task. I missed that they can make a split, which seed 224 found. The same second check
  now follows a large loss or gain of confirmed share, a setting, and any change of the sites that count. Seeds 2323 and
  2853 showed that a first lease is one.
- A probe that is sent during a task may precede the call that the task finds. So a new check starts at the adoption.
- A command gets its time at the adoption. An older time would look like a step back of the calendar.

## Measurements

4,000 sites with tariffs on one shared machine, whose load was 64 to 128 on 32 cores, under 2 orders, 50 reserve changes
and 200 reads a second. Each cell lists three alternating runs, in milliseconds. The load decided more than the variant.

| Variant | Delivery p50 | Delivery p99 | A day's capability, median |
| --- | --- | --- | --- |
| Before the read replica, continual queries | 81, 81, 58 | 408, 142, 118 | 275, 258, 205 |
| With it, continual queries | 127, 56, 51 | 294, 133, 278 | 336, 148, 180 |
| Later commit, no query | 24, 53, 84 | 199, 142, 238 | |
| The same, continual queries | 46, 46, 81 | 308, 133, 269 | 199, 182, 230 |

So neither a gain at this size nor a delay by the query was measurable. One run without queries failed P5: a stored reading
had a timestamp that was 1.2 s off. Its cause was not found.

At 100,000 sites on separate machines, the leader then spent 0.21 cores on reads of the fleet, 0.16 on tasks, and 0.24 on
an escrow although nothing was sold. That escrow now skips its allowances and pauses for 30 times its cost, and the pause
of reads grew from three times their cost. The effect of these two changes was not measured there. My first version
skipped the allowances without a schedule, and a test showed that an order with a later start needs them too.

## What it costs

- Only the leader has statuses, so it answers every read. The fleet's series starts anew at an election, and only the
  leader exports the fleet's metrics.
- From 10,000 sites, an estimate may use charges that are 5 s old. A reserve change that touches sold energy within that
  time of another gets a warning in place of its own check.
- The missing reserve of unnamed sites, and the end of a lease that no renewal follows, can be seen up to 2 s late.
- The rate of probes still falls with the size of the fleet. From 67,000 sites, continual lowerings cause none.

## A wrong guess

With tasks, a simulated call ended 14 ms short of its energy, and I suspected the later release. Other seeds were up to
1.4 s short with and without tasks. The test's meter had truncated each site's sample to whole watt-hours.
