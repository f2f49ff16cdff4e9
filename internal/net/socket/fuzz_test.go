package socket

import (
	"bytes"
	"testing"
	"testing/iotest"

	"tideline/internal/core/wire"
)

// However the bytes are cut up on their way, the same messages must come out.
func FuzzReader(f *testing.F) {
	f.Add(wire.Encode(wire.Encode(nil, &wire.Login{User: "u", Password: "p"}), &wire.Hello{Version: 1}), uint32(0))
	f.Add(wire.Encode(nil, &wire.Ping{ID: 1}), uint32(busyBytes))
	f.Fuzz(func(t *testing.T, data []byte, padding uint32) {
		data = append(wire.Encode(nil, &wire.Entries{Data: make([]byte, padding%(3*busyBytes))}), data...)
		whole := NewReader(bytes.NewReader(data), nil)
		cut := NewReader(iotest.HalfReader(iotest.DataErrReader(bytes.NewReader(data))), NewAllowance(busyBytes))
		for {
			one, err := whole.Next()
			other, otherErr := cut.Next()
			if err != nil && otherErr != nil {
				return
			}
			if err != nil || otherErr != nil || !bytes.Equal(wire.Encode(nil, one), wire.Encode(nil, other)) {
				t.Fatalf("whole: %T, %v; cut up: %T, %v", one, err, other, otherErr)
			}
		}
	})
}
