package web

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"time"

	"tideline/internal/caller"
	"tideline/internal/wire"
)

// Hash stands for the entries in [From, Until) of one replica's copy.
type Hash struct {
	Node   wire.NodeID `json:"node"`
	From   wire.Index  `json:"from"`
	Until  wire.Index  `json:"until"`
	SHA256 string      `json:"sha256"`
}

// hash reads the entries as any reader would, and hashes them here, off the replica's goroutine.
func (v *visit) hash() error {
	request := &wire.ReadRequest{Origin: wire.FromOldest, Until: wire.Index(orZero(optional(v, "until", asNumber)))}
	if from := optional(v, "from", asNumber); from != nil {
		request.Origin, request.From = wire.FromIndex, *from
	}
	if request.Until == 0 {
		v.note(errors.New("until is required, and is at least 1"))
	}
	reply, sum, movedAt := Hash{Node: v.Node, From: wire.Forever}, sha256.New(), time.Now()
	var encoded []byte
	var e exchange
	e.Request = request
	e.entries = func(entries *wire.Entries) error {
		reply.From, reply.Until, movedAt = min(reply.From, entries.From), entries.Next, time.Now()
		return caller.Unpack(entries, func(entry caller.Entry) {
			encoded = appendCanonical(encoded[:0], &entry)
			sum.Write(encoded)
		})
	}
	e.pulse = func(*wire.Pong) error {
		if time.Since(movedAt) > v.timeout {
			return refuse(wire.Unavailable, "this replica has had no entry from %d on to give for %v",
				max(reply.Until, wire.Index(request.From)), v.timeout)
		}
		return nil
	}
	if err := v.carry(&e); err != nil {
		return err
	}
	reply.SHA256 = hex.EncodeToString(sum.Sum(nil))
	return v.reply(reply)
}

// appendCanonical writes all that a reader can see of an entry, so that no two entries give the same bytes.
func appendCanonical(out []byte, entry *caller.Entry) []byte {
	number := func(value uint64) { out = binary.BigEndian.AppendUint64(out, value) }
	nullable := func(data []byte) {
		if data == nil {
			number(^uint64(0))
		} else {
			number(uint64(len(data)))
		}
		out = append(out, data...)
	}
	number(uint64(entry.Index))
	number(uint64(entry.Offset))
	number(uint64(entry.Time))
	nullable([]byte(entry.Stream))
	nullable(entry.Key)
	nullable(entry.Value)
	number(uint64(len(entry.Headers)))
	for _, h := range entry.Headers {
		nullable([]byte(h.Name))
		nullable(h.Value)
	}
	return out
}
