package web

import (
	"net"
	"net/http"
	"sync"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/net/gate"
	"tideline/internal/server/session"
)

// partingTime is how long a request that is under way has to be answered, once its user's account has changed.
const partingTime = session.PartingLimit + time.Second

// accountWatch closes a connection when the account that it was admitted for is changed or removed. It would otherwise
// keep its place at the gate for as long as it asked for anything at all.
type accountWatch struct {
	connection net.Conn
	stop       func() bool

	mutex                  sync.Mutex
	idle, revoked, closing bool
}

// watchAccount is called during a request, once the connection has been admitted. It refuses one that arrived just as the
// connection was being closed, since its client would never learn the outcome.
func (v *visit) watchAccount(connection net.Conn) error {
	if v.Keyring == nil {
		return nil
	}
	if watch, watched := v.watches.Load(connection); watched {
		if watch.(*accountWatch).isClosing() {
			return refusalOf(new(access.AccountChanged))
		}
		return nil
	}
	watch := &accountWatch{connection: connection}
	watch.stop = v.user.OnAccountChange(watch.revoke)
	v.watches.Store(connection, watch)
	return nil
}

func (w *accountWatch) isClosing() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.closing
}

func (w *accountWatch) revoke() {
	time.AfterFunc(partingTime, func() { gate.Close(w.connection) })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.revoked = true; w.idle {
		w.closing = true
		go w.connection.Close()
	}
}

func (w *accountWatch) noteState(state http.ConnState) {
	if state == http.StateClosed {
		w.stop()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.idle = state == http.StateIdle; w.idle && w.revoked {
		w.closing = true
		go w.connection.Close()
	}
}
