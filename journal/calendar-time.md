# Calendar time

## Problem

Calendar time was the median of the last wall clock heard from each voter, and each was measured as if its batch had no
delay. Three faults followed from that.

- Of two clocks the median took the later. With one voter down, a restarted voter that was 3 h ahead ended a call.
- Any step of a majority took effect at once. Under a second at +48 h ended a raise for good.
- Batches that a pause of 7 s had held looked like clocks that were 7 s behind, and readings were dated early by as much.

## Design

Each voter's clock is a range: its batch was sent after the stamp that it echoes and before it arrived. A delay widens
the range and cannot move it. Sorting the ranges gives a time that a majority of all voters is surely past, and one that a
majority has surely not reached. Calendar time runs on the leader's monotonic clock and is corrected only while it is
outside those two. No tolerance says when clocks "agree": clocks that disagree, or are missing, just leave a wide range.

| Question | Options, all reasoned only | Chosen |
| --- | --- | --- |
| A small difference | Jump; jump forward and slow down backward; 1% both ways | 1% both ways. A jump skips or repeats part of an interval, and jumping forward only would keep each glitch for minutes. Every duration is then elapsed time without a clock of its own |
| Who corrects | Each node; the leader | The leader, and the others follow its batches. Independent nodes would drift apart while a step is held |
| Where an accepted step lives | In each node; in the log | In the log, as a sum that is added to the running time. A replay or a failover then cannot apply it twice |
| A restart of all voters | Alarm after every outage above 5 s; follow the clocks forward | Follow them, less the step that the log shows as held. Otherwise each outage would delay every schedule until an operator came |
| A schedule after a step back | Refuse the step; a mark of delivered time | The mark. A refusal would keep a long schedule on the wrong hours |
| An order after a step back | Move its start; also save its run before the step | Both, as for a call. With the moved start alone, settlement looked for the earlier part an hour before its readings |

A wrong guess: 1% seemed too little to matter to a call. In the simulation, a call of 2 minutes that ran while calendar
time was catching up delivered 0.05% less than it owed, despite its extra second. Time no longer speeds up during a call.

`timestamps-after-pause` (three pauses of all voters, 5 to 7 s each) passed its one run, with 20,629 checks of P5.

## Left

Clocks that step forward while all voters are down cannot be told from a long outage. After such a restart with one voter
down and one clock behind the log, the leader [waits 30 s](bugs/clocks/one-late-clock-erases-outage.md) for that voter. Then time
continues from the newest entry, and the third voter's return shows a step.
