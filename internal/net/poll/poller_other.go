//go:build !linux

package poll

import (
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// poller never starts on this system, so every connection stays with Go's runtime.
type poller struct {
	behind bool
	busy   atomic.Int64
	round  Round
	chore  atomic.Pointer[Chore]
}

func startPoller(*carpool) *poller                     { return nil }
func (*poller) adopt(connection *net.TCPConn) net.Conn { return connection }
func (*poller) schedule(*side)                         {}
func (*poller) load() int                              { return 0 }

func (*poller) release(int) error              { return errors.ErrUnsupported }
func receive(int, []byte) (int, error)         { return 0, errors.ErrUnsupported }
func transmit(int, []byte) (int, error)        { return 0, errors.ErrUnsupported }
func endTransmission(int, []byte) (int, error) { return 0, errors.ErrUnsupported }

// Nap sleeps for a short time.
func Nap(length time.Duration) { time.Sleep(length) }

// Doze is Nap.
func Doze(length time.Duration) { Nap(length) }

// Direct returns the connection as it is.
func Direct(connection net.Conn) net.Conn { return connection }

// Alarm calls a function at a set time.
type Alarm struct{ timer *time.Timer }

// NewAlarm makes an alarm that is not set.
func NewAlarm(call func()) (*Alarm, error) {
	timer := time.AfterFunc(time.Hour, call)
	timer.Stop()
	return &Alarm{timer}, nil
}

// Set replaces any earlier setting.
func (a *Alarm) Set(after time.Duration) { a.timer.Reset(after) }

// Close does not wait for a call that has begun.
func (a *Alarm) Close() { a.timer.Stop() }

type carpool struct{}
