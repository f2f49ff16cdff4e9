package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"tideline/internal/wire"
)

// dribble returns its bytes in pieces of random size.
type dribble struct {
	rest   []byte
	random *rand.Rand
}

func (d *dribble) Read(buffer []byte) (int, error) {
	if len(d.rest) == 0 {
		return 0, io.EOF
	}
	count := copy(buffer, d.rest[:min(len(d.rest), 1+d.random.IntN(1<<d.random.IntN(19)))])
	d.rest = d.rest[count:]
	return count, nil
}

// The readers share the buffer pools, and an allowance so small that they must take turns.
func TestMessagesSurviveAnySplitting(t *testing.T) {
	allowance := NewAllowance(busyBytes)
	var group sync.WaitGroup
	for seed := range uint64(8) {
		group.Go(func() { checkSplitting(t, seed, []*Allowance{allowance, allowance, nil}[seed%3]) })
	}
	group.Wait()
	if left := allowance.left.Load(); left != busyBytes {
		t.Errorf("%d bytes of the allowance are left", left)
	}
}

func checkSplitting(t *testing.T, seed uint64, allowance *Allowance) {
	random := rand.New(rand.NewPCG(seed, 0))
	var sent []*wire.Entries
	for i := range 300 {
		data := bytes.Repeat([]byte{byte(i)}, random.IntN(1<<random.IntN(20)))
		sent = append(sent, &wire.Entries{ID: wire.RequestID(i), Data: data})
	}
	var stream bytes.Buffer
	Write(&stream, sent...)
	reader := NewReader(&dribble{stream.Bytes(), random}, allowance)
	var received []wire.Message
	var err error
	for err == nil {
		var batch []wire.Message
		batch, err = reader.Batch(nil)
		received = append(received, batch...)
	}
	if !errors.Is(err, io.EOF) || len(received) != len(sent) {
		t.Errorf("seed %d: received %d messages, then %v", seed, len(received), err)
		return
	}
	for i, message := range received {
		if got := message.(*wire.Entries); got.ID != sent[i].ID || !bytes.Equal(got.Data, sent[i].Data) {
			t.Errorf("seed %d: message %d differs", seed, i)
		}
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestAnEmptyPromiseCostsLittle(t *testing.T) {
	header := wire.Encode(nil, &wire.Entries{Data: make([]byte, 15<<20)})[:wire.MessageHeaderBytes]
	allowance := NewAllowance(0)
	stall := readerFunc(func([]byte) (int, error) {
		if held := -allowance.left.Load(); held > busyBytes {
			t.Errorf("a header alone claimed %d bytes", held)
		}
		return 0, io.EOF
	})
	if _, err := NewReader(io.MultiReader(bytes.NewReader(header), stall), allowance).Next(); err == nil {
		t.Error("a message came from nothing")
	}
}
