package clients

import (
	"strconv"
	"strings"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

const clientRowBytes = 64

// Charge is for a new ID.
func Charge(id string) quota.Usage {
	charge := quota.Usage{quota.ClientCount: 1, quota.StateBytes: clientRowBytes + int64(len(id))}
	if wire.IsIssued(id) {
		charge[quota.IssuedCount] = 1
		charge[quota.ExpirableBytes] = charge[quota.StateBytes]
	}
	return charge
}

// fieldsV2 decodes a row of version 2. Its digests covered the entries' times, so they cannot be compared with today's.
func (cl *Row) fieldsV2(c *wire.Codec) {
	cl.commonFields(c)
	wire.Each(c, &cl.Results, func(c *wire.Codec, s *Saved) {
		*s = Saved{}
		wire.Uint(c, &s.Index)
		wire.Uint(c, &s.Offset)
		wire.Uint(c, new(uint32))
	})
}

func (cl *Row) Fields(c *wire.Codec) {
	cl.commonFields(c)
	wire.List(c, &cl.Results)
	wire.Uint(c, &cl.Account)
}

func (cl *Row) commonFields(c *wire.Codec) {
	wire.Uint(c, &cl.Last)
	c.Bool(&cl.Retired)
	wire.Int(c, &cl.UsedAt)
}

func (s *Saved) Fields(c *wire.Codec) {
	wire.Uint(c, &s.Index)
	wire.Uint(c, &s.Offset)
	s.Digest.Fields(c)
}

// Row is what the log remembers of a client ID.
type Row struct {
	Last    wire.Sequence
	Retired bool    // Only a named ID needs this. An issued one is known to have ended because its row is gone.
	UsedAt  int64   // The log's age at the last frame that named it.
	Results []Saved // Of the latest appends, ending with last.
	Account quota.AccountID

	// memory is where results lies, if that is known. No snapshot shares it during the epoch in which it was made.
	memory      []Saved
	memoryEpoch table.Epoch
}

// addResult puts a result after those that are kept. They move up through their memory, and at its end start again at the front.
func (c *Row) addResult(kept []Saved, result Saved, now table.Epoch) {
	if room := 2 * (len(kept) + 1); len(kept) == cap(kept) {
		if c.memoryEpoch != now || len(c.memory) < room-room/4 || len(c.memory) > 2*room {
			c.memory, c.memoryEpoch = make([]Saved, room), now
		}
		kept = c.memory[:copy(c.memory, kept)]
	}
	c.Results = append(kept, result)
}

// Head is what an append needs to know of a client ID.
type Head struct {
	last    wire.Sequence
	retired bool
}

func (c *Row) extraResults() int64 { return int64(max(len(c.Results)-wire.MinKeep, 0)) }

func (c *Row) Charge(id string) quota.Usage {
	charge := Charge(id)
	charge[quota.ExtraResults] = c.extraResults()
	return charge
}

// Saved is where an append's first entry went, and the digest of its contents, or 0 if that is not known.
type Saved struct {
	Index  wire.Index
	Offset wire.Offset
	Digest wire.Digest
}

func issuedID(number uint64, owner string) string {
	return wire.WithOwner(wire.IssuedPrefix+strconv.FormatUint(number, 10), owner)
}

// NumberOf is the number in a client ID that the log handed out.
func NumberOf(client string) int64 {
	client, _ = wire.SplitOwner(client)
	id, _ := strconv.ParseInt(strings.TrimPrefix(client, wire.IssuedPrefix), 10, 64)
	return id
}

// IsHandedOut reports whether the log chose a client ID.
func IsHandedOut(id string) bool { return wire.IsIssued(id) && !wire.IsIdempotencyID(id) }
