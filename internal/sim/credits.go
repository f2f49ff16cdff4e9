package sim

import (
	"maps"
	"slices"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// credits is how many more bytes each of a replica's open reads has asked for. Sending more, or sending to a read that
// has ended, breaks no rule of order. But it is how slow and departed readers would come to fill a replica's memory.
type credits map[request]int

// check judges a round. It does not know which of the round's events each reply came before, so it gives the credit
// first and ends the reads last.
func (c credits) check(events []replica.Event, replies []replica.ToClient, ended func(request, int)) {
	for _, event := range events {
		if from, isClient := event.(replica.FromClient); isClient {
			c.grant(from)
		}
	}
	for _, reply := range replies {
		c.spend(reply)
	}
	for _, event := range events {
		switch event := event.(type) {
		case replica.FromClient:
			if cancel, cancels := event.Message.(*wire.Cancel); cancels {
				c.end(request{event.Connection, cancel.ID}, ended)
			}
		case replica.ClientGone:
			for _, key := range slices.SortedFunc(maps.Keys(c), compareRequests) {
				if key.connection == event.Connection {
					c.end(key, ended)
				}
			}
		}
	}
}

func (c credits) end(key request, ended func(request, int)) {
	if left, open := c[key]; open {
		delete(c, key)
		ended(key, left)
	}
}

func (c credits) grant(from replica.FromClient) {
	switch message := from.Message.(type) {
	case *wire.ReadRequest:
		c[request{from.Connection, message.ID}] = max(int(message.Credit), 1)
	case *wire.Credit:
		if left, open := c[request{from.Connection, message.ID}]; open {
			c[request{from.Connection, message.ID}] = left + int(message.Bytes)
		}
	}
}

// spend lets a read overdraw with one message. It must then wait.
func (c credits) spend(reply replica.ToClient) {
	switch message := reply.Message.(type) {
	case *wire.Result:
		delete(c, request{reply.Connection, message.ID})
	case *wire.Entries:
		key := request{reply.Connection, message.ID}
		if left, open := c[key]; !open {
			failure.Raise(failure.WithinCredit, "read %d has ended, and is sent %d bytes", key.id, message.Size())
		} else if left <= 0 {
			failure.Raise(failure.WithinCredit, "read %d has a credit of %d bytes, and is sent %d", key.id, left, message.Size())
		}
		if c[key] -= message.Size(); message.Done() {
			delete(c, key)
		}
	}
}
