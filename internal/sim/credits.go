package sim

import (
	"tideline/internal/replica"
	"tideline/internal/sim/failure"
	"tideline/internal/wire"
)

// credits is how many more bytes each of a replica's reads has asked for. Sending more breaks no rule of order, but it
// is how a slow reader would come to fill a replica's memory.
type credits map[request]int

// note takes in a message that passes either way. A read may overdraw with one message, and must then wait.
func (c credits) note(connection replica.Connection, message wire.Message) {
	switch message := message.(type) {
	case *wire.ReadRequest:
		c[request{connection, message.ID}] = max(int(message.Credit), 1)
	case *wire.Credit:
		if left, open := c[request{connection, message.ID}]; open {
			c[request{connection, message.ID}] = left + int(message.Bytes)
		}
	case *wire.Cancel:
		delete(c, request{connection, message.ID})
	case *wire.Entries:
		key := request{connection, message.ID}
		if left, open := c[key]; open && left <= 0 {
			failure.Raise(failure.WithinCredit, "read %d has a credit of %d bytes, and is sent %d", key.id, left, message.Size())
		} else if open {
			c[key] = left - message.Size()
		}
		if message.Done() {
			delete(c, key)
		}
	}
}
