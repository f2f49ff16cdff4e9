package timeline

import (
	"iter"
	"runtime/debug"
)

// Coroutines runs functions that can suspend themselves. It reuses their stacks, which are costly to grow.
type Coroutines struct {
	all, idle []*Coroutine
}

// Coroutine is one such function. It must not be used after the function has ended.
type Coroutine struct {
	pool     *Coroutines
	body     func()
	next     func() (ended, alive bool)
	stop     func()
	yield    func(ended bool) bool
	panicked *Panic
}

// Panic is what Resume panics with when the coroutine did. It keeps the stack that matters.
type Panic struct {
	Value any
	Stack []byte
}

type abandoned struct{}

// New prepares body to run at the first Resume.
func (p *Coroutines) New(body func()) *Coroutine {
	if len(p.idle) == 0 {
		fresh := &Coroutine{pool: p}
		fresh.next, fresh.stop = iter.Pull(fresh.serve)
		p.all, p.idle = append(p.all, fresh), append(p.idle, fresh)
	}
	c := p.idle[len(p.idle)-1]
	p.idle, c.body = p.idle[:len(p.idle)-1], body
	return c
}

// Close abandons every coroutine and frees its stack.
func (p *Coroutines) Close() {
	for _, c := range p.all {
		c.stop()
	}
}

func (c *Coroutine) serve(yield func(bool) bool) {
	for c.yield = yield; ; {
		if c.run(); !yield(true) {
			return
		}
	}
}

func (c *Coroutine) run() {
	defer func() {
		if value := recover(); value != nil && value != (abandoned{}) {
			c.panicked = &Panic{Value: value, Stack: debug.Stack()}
		}
	}()
	c.body()
}

// Resume runs the coroutine until it suspends itself or ends, and reports whether it ended.
func (c *Coroutine) Resume() bool {
	ended, _ := c.next()
	if c.panicked != nil {
		panic(c.panicked)
	}
	if ended {
		c.pool.idle = append(c.pool.idle, c)
	}
	return ended
}

// Suspend, called from inside the coroutine, returns at the next Resume.
func (c *Coroutine) Suspend() {
	if !c.yield(false) {
		c.Abandon()
	}
}

// Abandon, called from inside the coroutine, ends it on the spot.
func (c *Coroutine) Abandon() { panic(abandoned{}) }
