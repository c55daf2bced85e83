package siteserver

import (
	"zephra.example/zephra/internal/protocol/units"
)

// repetition is a time at which a connection may have a copy or a retry to send.
type repetition struct {
	connection *connection
	dueAt      units.Instant
}

// repetitionList holds connections with their deadlines, so that a scan reads only the connections that are due.
type repetitionList []repetition

// listRepetition adds the deadline of c, unless an entry that is as early will add it later.
func (l *loop) listRepetition(c *connection) {
	if c.deadline == 0 || c.isClosed || c.listedDeadline != 0 && c.listedDeadline <= c.deadline {
		return
	}
	list := &l.retries
	if c.hasCopies {
		list = &l.copies
	}
	*list, c.listedDeadline = append(*list, repetition{c, c.deadline}), c.deadline
}

// queueRepetitions queues the connections of list whose deadline has passed at dueAt.
func (l *loop) queueRepetitions(list *repetitionList, dueAt units.Instant) {
	waiting, due := (*list)[:0], l.batch[:0]
	for _, entry := range *list {
		if entry.dueAt > dueAt {
			waiting = append(waiting, entry)
		} else if c := entry.connection; c.listedDeadline == entry.dueAt {
			c.listedDeadline, due = 0, append(due, c)
		}
	}
	clear((*list)[len(waiting):])
	*list, l.batch = waiting, due
	for _, c := range due {
		if c.deadline != 0 && c.deadline <= dueAt && !c.isClosed && c.hasCopies == (list == &l.copies) {
			c.RequestDrain()
		} else {
			l.listRepetition(c)
		}
	}
}
