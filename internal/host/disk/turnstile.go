package disk

import "tideline/internal/store"

// With fewer places the device idles between steps, and one replay falls short of three times Harrowgate's rate.
const turnstilePlaces, turnBytes = 3, 256 << 10

// Turnstile lets work that can wait through to a device a few small steps at a time, however many jobs have some. The
// log's next write waits behind all that the device has been given, so that must be little. The rate can still be high.
type Turnstile struct{ places chan struct{} }

// NewTurnstile makes the turnstile for one device.
func NewTurnstile() *Turnstile { return &Turnstile{make(chan struct{}, turnstilePlaces)} }

func (t *Turnstile) stride() stride { return stride{leastBytes: turnBytes, turnstile: t} }

// pass lets callers through in the order that they came. A nil turnstile holds up nobody.
func (t *Turnstile) pass(step func() error) error {
	if t != nil {
		t.places <- struct{}{}
		defer func() { <-t.places }()
	}
	return step()
}

// Yielding is the same directory, for work that can wait: its reads and writes go through the turnstile.
func (d *Disk) Yielding(turnstile *Turnstile) store.Disk { return yielding{d, turnstile} }

type yielding struct {
	*Disk
	turnstile *Turnstile
}

func (y yielding) Read(name string, offset int64, length int) ([]byte, error) {
	return y.read(name, offset, length, y.turnstile.stride())
}

// Write waits for each turn outside Disk.Write, whose lock the log's own writes may need.
func (y yielding) Write(name string, offset int64, parts ...[]byte) error {
	for step := range store.Parts(parts).Steps(func() int { return turnBytes }) {
		if err := y.turnstile.pass(func() error { return y.Disk.Write(name, offset, step...) }); err != nil {
			return err
		}
		offset += int64(step.Bytes())
	}
	return nil
}
