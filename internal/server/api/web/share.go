package web

import (
	"errors"
	"net"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"tideline/internal/core/base/fair"
	"tideline/internal/server/session"
)

const (
	// One user may have this much of maxVisits and of memoryBytes, and less when others hold some.
	userVisits      = maxVisits * 3 / 4
	userMemoryBytes = 256 << 20
	// soleMemoryBytes is for the one user that there is without security.
	soleMemoryBytes = 2 * userMemoryBytes

	// userHeaderBytes bounds the headers that a user has arriving, beyond freeHeaderBytes on each connection. Tiny headers
	// take headerFactor times their length once parsed.
	userHeaderBytes = 128 << 20
	freeHeaderBytes = 4 << 10
	headerFactor    = 16
)

var errHeaders = errors.New("this user has too many large headers arriving")

// share is what one user has of the door.
type share struct {
	visits, memory holding
	headers        *semaphore.Weighted
	isShort        func() bool // Of memory.
}

// shareOf gives more to the empty name, since without security there is no other user to keep room for.
func (d *door) shareOf(user string) *share {
	if known, found := d.shares.Load(user); found {
		return known.(*share)
	}
	fresh := &share{
		visits:  holding{of: &d.visits, pool: fair.Places(maxVisits, userVisits, 0)},
		memory:  holding{of: &d.memory, pool: fair.Pool{Size: memoryBytes, Quota: userMemoryBytes}},
		headers: semaphore.NewWeighted(userHeaderBytes),
		isShort: func() bool { return d.Hub != nil && d.Hub.IsShort() },
	}
	if user == "" {
		fresh.visits.pool = fair.Pool{Size: maxVisits, Quota: maxVisits}
		fresh.memory.pool.Quota = soleMemoryBytes
	}
	known, _ := d.shares.LoadOrStore(user, fresh)
	return known.(*share)
}

// tally is how much of something all users hold together. Its mutex guards their holdings too.
type tally struct {
	mutex sync.Mutex
	held  int
}

// holding is one user's part of a tally.
type holding struct {
	of   *tally
	pool fair.Pool
	held int
}

// take reports false, and takes nothing, if the user may not have so much more.
func (h *holding) take(more int) bool {
	h.of.mutex.Lock()
	defer h.of.mutex.Unlock()
	if !h.pool.Allows(more, h.held, h.of.held) {
		return false
	}
	h.held += more
	h.of.held += more
	return true
}

func (h *holding) amount() int {
	h.of.mutex.Lock()
	defer h.of.mutex.Unlock()
	return h.held
}

func (h *holding) release(amount int) {
	h.of.mutex.Lock()
	defer h.of.mutex.Unlock()
	h.held -= amount
	h.of.held -= amount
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
	chargeable := max(0, m.bytes+int64(bytes)-max(m.bytes, freeHeaderBytes))
	m.bytes += int64(bytes)
	more := headerFactor * chargeable
	if m.payer.isShort() {
		more *= session.ShortDivisor // Which leaves the user that part of its allowance.
	}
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
