package kafka

import (
	"sync"
	"weak"

	"tideline/internal/core/wire"
)

// labelledSlots is a prime, since most batches begin at a round index. It is enough for the last second of a busy log.
const labelledSlots = 4093

// labelled is the door's broker.Labelled. It keeps no batch alive, so it has nothing to charge to a user: a batch can be found
// until the collector next runs.
type labelled struct {
	mutex sync.Mutex
	slots [labelledSlots]weak.Pointer[wire.Batch]
}

func (l *labelled) Find(from wire.Index) wire.Batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if batch := l.slots[from%labelledSlots].Value(); batch != nil && batch.Offset() == wire.Offset(from) {
		return *batch
	}
	return nil
}

func (l *labelled) Offer(batch wire.Batch) {
	offered := weak.Make(&batch)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.slots[batch.Offset()%labelledSlots] = offered
}
