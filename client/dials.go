package client

import (
	"sync"
	"time"
)

const (
	// manyDials to one address at once make the process's clients put off those that they can do without.
	manyDials = 8
	// A dial counts until the node's first answer, or for longestDial. So a node that is worth moving to holds up nobody.
	longestDial = 100 * time.Millisecond
)

var processDials = dials{counts: make(map[string]int)}

// dials counts the connections that are being opened, by address.
type dials struct {
	mutex  sync.Mutex
	counts map[string]int
}

// begin counts a dial. End may be called any number of times.
func (d *dials) begin(addr string) (end func()) {
	d.add(addr, 1)
	expiry := time.AfterFunc(longestDial, func() { d.add(addr, -1) })
	return func() {
		if expiry.Stop() {
			d.add(addr, -1)
		}
	}
}

func (d *dials) add(addr string, change int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.counts[addr] += change; d.counts[addr] == 0 {
		delete(d.counts, addr)
	}
}

func (d *dials) areMany(addr string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.counts[addr] >= manyDials
}
