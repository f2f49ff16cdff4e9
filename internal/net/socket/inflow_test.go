package socket_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
)

// fitful gives its bytes in pieces, and often has none for now.
type fitful struct {
	t    *rapid.T
	data []byte
	dry  bool
}

func (f *fitful) Read(buffer []byte) (int, error) {
	if len(f.data) == 0 {
		return 0, io.EOF
	}
	if f.dry = !f.dry && rapid.Bool().Draw(f.t, "dry"); f.dry {
		return 0, poll.ErrWouldBlock
	}
	piece := 1 << rapid.IntRange(0, 20).Draw(f.t, "piece")
	count := copy(buffer, f.data[:min(len(f.data), max(piece, len(f.data)/8))])
	f.data = f.data[count:]
	return count, nil
}

func TestAnInflowGivesEveryMessageHoweverItIsCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sent, got []byte
		for i, size := range rapid.SliceOfN(rapid.IntRange(0, 400_000), 0, 10).Draw(t, "sizes") {
			sent = wire.Encode(sent, &wire.Entries{Data: bytes.Repeat([]byte{byte(i)}, size)})
		}
		var inflow socket.Inflow
		source := &fitful{t: t, data: sent}
		for err := poll.ErrWouldBlock; errors.Is(err, poll.ErrWouldBlock); {
			err = inflow.Drain(source, func(messages []wire.Message) {
				for _, message := range messages {
					got = wire.Encode(got, message)
				}
			})
		}
		if !bytes.Equal(got, sent) {
			t.Fatalf("%d bytes were sent, and %d came or they differ", len(sent), len(got))
		}
	})
}
