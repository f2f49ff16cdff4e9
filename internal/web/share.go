package web

import (
	"errors"
	"net"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// One user may have this much of maxVisits and of memoryBytes.
	userVisits      = maxVisits * 3 / 4
	userMemoryBytes = memoryBytes / 2

	// userHeaderBytes bounds the headers that a user has arriving, beyond freeHeaderBytes on each connection. Tiny headers
	// take headerFactor times their length once parsed.
	userHeaderBytes = 128 << 20
	freeHeaderBytes = 4 << 10
	headerFactor    = 16
)

var errHeaders = errors.New("this user has too many large headers arriving")

// share is what one user may have of the door.
type share struct{ visits, memory, headers *semaphore.Weighted }

// shareOf gives the whole door to the empty name, since without security there is no other user to keep room for.
func (d *door) shareOf(user string) *share {
	if known, found := d.shares.Load(user); found {
		return known.(*share)
	}
	visits, memory := int64(userVisits), int64(userMemoryBytes)
	if user == "" {
		visits = maxVisits
		memory = memoryBytes
	}
	fresh := &share{semaphore.NewWeighted(visits), semaphore.NewWeighted(memory), semaphore.NewWeighted(userHeaderBytes)}
	known, _ := d.shares.LoadOrStore(user, fresh)
	return known.(*share)
}

// acquireBoth takes from a user's share and from the whole door, or from neither.
func acquireBoth(own, whole *semaphore.Weighted, amount int64) bool {
	if !own.TryAcquire(amount) {
		return false
	}
	if !whole.TryAcquire(amount) {
		own.Release(amount)
		return false
	}
	return true
}

// headerMeter charges for a request's headers while they arrive, which is before any handler can. The charge goes to the
// user of the connection's last request. The gate bounds the first request of a stranger.
type headerMeter struct {
	mutex    sync.Mutex
	payer    *share // Nil for a stranger.
	handling bool   // What arrives now is a body.
	bytes    int64
	charged  int64
}

// count fails if the user cannot pay for more bytes. The server then closes the connection.
func (m *headerMeter) count(bytes int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.handling || m.payer == nil {
		return nil
	}
	m.bytes += int64(bytes)
	more := headerFactor*max(0, m.bytes-freeHeaderBytes) - m.charged
	if more > 0 && !m.payer.headers.TryAcquire(more) {
		return errHeaders
	}
	m.charged += more
	return nil
}

// reset gives back the charge. A payer that is not nil pays from now on.
func (m *headerMeter) reset(handling bool, payer *share) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.charged > 0 {
		m.payer.headers.Release(m.charged)
	}
	m.bytes, m.charged = 0, 0
	m.handling = handling
	if payer != nil {
		m.payer = payer
	}
}

// noteState keeps a connection's meter in step with the server.
func (d *door) noteState(connection net.Conn, state http.ConnState) {
	meter, found := d.meters.Load(connection)
	if watch, watched := d.watches.Load(connection); watched {
		watch.(*accountWatch).noteState(state)
	}
	if state == http.StateClosed {
		d.watches.Delete(connection)
	}
	if !found || state != http.StateIdle && state != http.StateClosed {
		return
	}
	closed := state == http.StateClosed
	meter.(*headerMeter).reset(closed, nil)
	if closed {
		d.meters.Delete(connection)
	}
}

// headerBytes is about how much memory a request's line and headers hold once parsed.
func headerBytes(request *http.Request) int {
	const perValue, urlCopies = 64, 8
	bytes := urlCopies * len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			bytes += perValue + len(name) + len(value)
		}
	}
	return bytes
}
