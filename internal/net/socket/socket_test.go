package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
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

func TestRecycledAppendKeepsNothingOfItsLastUse(t *testing.T) {
	first := &wire.AppendRequest{
		Route:      wire.Route{ID: 1},
		Append:     wire.Append{Client: "first", Sequence: 7, Owner: "ann", Batches: make([]wire.StreamBatch, 2)},
		Conditions: []wire.Condition{{Stream: "s"}},
	}
	first.Batches[0].Batch, first.Batches[1].Batch = wire.NewBatch(wire.Record{}), wire.NewBatch(wire.Record{})
	second := &wire.AppendRequest{Route: wire.Route{ID: 2}}
	second.Batches = []wire.StreamBatch{{Stream: "s", Batch: wire.NewBatch(wire.Record{Value: []byte("v")})}}

	var coder wire.Coder
	reused := wire.NewRefillable(1 << 10)
	for _, sent := range []*wire.AppendRequest{first, second, first} {
		data := wire.Encode(nil, sent)
		want := bytes.Clone(data)
		err := coder.Refill(reused, data)
		if clear(data); err != nil || !bytes.Equal(wire.Encode(nil, reused), want) {
			t.Fatalf("got %+v and %v, want %+v", reused, err, sent)
		}
		if refused := reused.Check() != nil; refused != (sent == first) {
			t.Fatalf("request %d got the verdict on another", sent.ID)
		}
	}
}

func TestHalfSentMessagesHoldNoMoreBuffersThanTheirUserIsAllowed(t *testing.T) {
	message := wire.Encode(nil, &wire.Entries{Data: make([]byte, 63<<10)})
	node := NewAllowance(6 * busyBytes)
	mallory := node.Share(4 * busyBytes)
	wouldBlock := readerFunc(func([]byte) (int, error) { return 0, poll.ErrWouldBlock })
	// stall reads as a poller does.
	stall := func(user *Allowance) *Reader {
		reader := NewReader(io.MultiReader(bytes.NewReader(message[:len(message)-1]), wouldBlock), user)
		length, _ := reader.Length()
		if reader.Reserve(length) {
			reader.Next()
		}
		return reader
	}
	var holders []*Reader
	for range 100 {
		if reader := stall(mallory); reader.borrowed != nil {
			holders = append(holders, reader)
		}
	}
	if len(holders) != 4 {
		t.Fatalf("she holds %d buffers, and is allowed 4", len(holders))
	}
	if stall(node.Share(4*busyBytes)).borrowed == nil {
		t.Error("another user got no buffer")
	}
	holders[0].Release()
	if stall(mallory).borrowed == nil {
		t.Error("a connection that ended did not free its buffer")
	}
}

func TestABufferBorrowedBeforeTheLoginIsNotKept(t *testing.T) {
	message := wire.Encode(nil, &wire.Entries{Data: make([]byte, 3*quietBytes)})
	reader := NewReader(bytes.NewReader(bytes.Repeat(message, 2)), nil)
	reader.Next()
	reader.ChargeTo(NewAllowance(0), func() {})
	if reader.borrowed != nil {
		t.Error("the reader kept a buffer that nobody is charged for")
	}
	if _, err := reader.Next(); err != nil {
		t.Errorf("the message behind the login was lost: %v", err)
	}
}
