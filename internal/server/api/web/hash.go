package web

import (
	"bufio"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"time"

	"tideline/internal/core/wire"
)

// Hash stands for the entries in [From, Until) of one replica's copy.
type Hash struct {
	Node   wire.NodeID `json:"node"`
	From   wire.Index  `json:"from"`
	Until  wire.Index  `json:"until"`
	SHA256 string      `json:"sha256"`
	// Removed stands for the indexes among those that had been removed, if any had. Only hashes that agree on it can be compared.
	Removed string `json:"removed,omitempty"`
}

// hash reads the entries as any reader would, and hashes them here, off the replica's goroutine.
func (v *visit) hash() error {
	request := &wire.ReadRequest{Origin: wire.FromOldest, SkipRemoved: true, Until: wire.Index(orZero(optional(v, "until", asNumber)))}
	if from := optional(v, "from", asNumber); from != nil {
		request.Origin, request.From = wire.FromIndex, *from
	}
	if request.Until == 0 {
		v.note(errors.New("until is required, and is at least 1"))
	}
	reply, sum, movedAt := Hash{Node: v.Node, From: wire.Forever}, sha256.New(), time.Now()
	encoded := bufio.NewWriter(sum)
	var removed removedDigest
	var e exchange
	e.Request = request
	e.entries = func(entries *wire.Entries) error {
		reply.From, reply.Until, movedAt = min(reply.From, entries.From), entries.Next, time.Now()
		removed.add(entries.Removed)
		return v.unpack(entries, func(entry *rawEntry) error {
			writeCanonical(encoded, entry)
			return nil
		})
	}
	e.onPong = func(*wire.Pong) error {
		if time.Since(movedAt) > v.timeout {
			return refuse(wire.Unavailable, "this replica has had no entry from %d on to give for %v",
				max(reply.Until, wire.Index(request.From)), v.timeout)
		}
		return nil
	}
	if err := v.carry(&e); err != nil {
		return err
	}
	encoded.Flush()
	reply.SHA256 = hex.EncodeToString(sum.Sum(nil))
	reply.Removed = removed.String()
	return v.reply(reply)
}

// writeCanonical writes all that a reader can see of an entry, so that no two entries give the same bytes.
func writeCanonical(out *bufio.Writer, entry *rawEntry) {
	number := func(value uint64) { out.Write(binary.BigEndian.AppendUint64(out.AvailableBuffer(), value)) }
	nullable := func(data []byte) {
		if data == nil {
			number(^uint64(0))
		} else {
			number(uint64(len(data)))
		}
		out.Write(data)
	}
	number(uint64(entry.index))
	number(uint64(entry.offset))
	number(uint64(entry.Time))
	nullable([]byte(entry.stream))
	nullable(entry.Key)
	nullable(entry.Value)
	number(uint64(entry.HeaderCount))
	for name, value := range entry.Headers() {
		nullable(name)
		nullable(value)
	}
}

// removedDigest stands for a set of indexes, however messages cut it into ranges: where two ranges meet, their ends cancel.
type removedDigest [sha256.Size]byte

func (d *removedDigest) add(removals wire.Removals) {
	for _, removal := range removals {
		for _, end := range [...]wire.Index{removal.From, removal.Until} {
			hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(end)))
			subtle.XORBytes(d[:], d[:], hash[:])
		}
	}
}

func (d *removedDigest) String() string {
	if *d == (removedDigest{}) {
		return ""
	}
	return hex.EncodeToString(d[:])
}
