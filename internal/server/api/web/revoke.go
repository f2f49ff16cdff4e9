package web

import (
	"net"
	"net/http"
	"sync"
	"time"

	"tideline/internal/net/gate"
)

// partingTime is how long a request that is under way has to say that its user's account has changed.
const partingTime = time.Second

// accountWatch closes a connection when the account that it was admitted for is changed or removed. It would otherwise
// keep its place at the gate for as long as it asked for anything at all.
type accountWatch struct {
	connection net.Conn
	stop       func() bool

	mutex         sync.Mutex
	idle, revoked bool
}

// watchAccount is called during a request, once the connection has been admitted.
func (v *visit) watchAccount(connection net.Conn) {
	if _, watched := v.watches.Load(connection); watched || v.Keyring == nil {
		return
	}
	watch := &accountWatch{connection: connection}
	watch.stop = v.user.OnAccountChange(watch.revoke)
	v.watches.Store(connection, watch)
}

func (w *accountWatch) revoke() {
	time.AfterFunc(partingTime, func() { gate.Close(w.connection) })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.revoked = true; w.idle {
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
		go w.connection.Close()
	}
}
