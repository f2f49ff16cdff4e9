package host

import (
	"sync"

	"tideline/internal/core/wire"
)

// latestFrame passes replica.Effects.LatestFrame to the doors. No append or fetch asks for it.
type latestFrame struct {
	mutex sync.Mutex
	frame wire.LogID
}

func (l *latestFrame) publish(frame wire.LogID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.frame = frame
}

func (l *latestFrame) get() wire.LogID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.frame
}
