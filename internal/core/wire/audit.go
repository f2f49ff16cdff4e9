package wire

import (
	"cmp"
	"slices"
)

// AuditStream has the audit trail, which package trail describes. Only the leader appends to it, and only a read that names it is sent it.
const AuditStream = "__tideline_audit"

// AuditFormat is the first in which a cluster with users keeps a trail. The release before would show it to any reader of the whole log.
const AuditFormat Format = 9

// AccountForTrail tells a read of the whole log which indexes the events among some batches took, so that it can tell those from a loss.
// They go as superseded entries do, which every release's clients pass over.
func (e *Entries) AccountForTrail(batches []Delivery) {
	for _, batch := range batches {
		from, until := max(batch.Index, e.From), min(batch.Index+Index(batch.Batch.Count()), e.Next)
		if !batch.IsAudit() || from >= until {
			continue
		}
		if last := len(e.Removed) - 1; last >= 0 && e.Removed[last].IsOfTrail() && e.Removed[last].Until == from {
			e.Removed[last].Until = until
		} else {
			e.Removed = append(e.Removed, Removal{Stream: AuditStream, From: from, Until: until, Cause: CauseSuperseded})
		}
	}
	slices.SortStableFunc(e.Removed, func(a, b Removal) int { return cmp.Compare(a.From, b.From) })
}

// IsOfTrail reports whether AccountForTrail made it. The trail is never compacted.
func (r Removal) IsOfTrail() bool { return r.Stream == AuditStream && r.Cause == CauseSuperseded }

// Source is where a request came from. It is never changed in place.
type Source struct {
	Node    NodeID // The node that the client had connected to.
	Door    string
	Address string // The client's, as that node saw it.
}

// Rejection is a login that failed or a request that was denied, or so many that were alike.
type Rejection struct {
	Source
	Time                         int64 // Of the first, in milliseconds since 1970.
	Count                        uint64
	User, Action, Object, Detail string
}

// AuditRequest is a node's own, and asks for its latest rejections to be put in the trail.
type AuditRequest struct {
	Route
	Rejections []Rejection
}

// The bounds on an AuditRequest, and on each text in it or in a Source.
const MaxRejections, MaxAuditTextBytes = 33, 400

// tagSourced comes before a write in a bundle, if that has a Source.
const tagAuditRequest, tagSourced = 238, 239

func (*AuditRequest) messageTag() uint8   { return tagAuditRequest }
func (*AuditRequest) FirstFormat() Format { return AuditFormat }

// TextBytes is about how much memory the rejections take.
func (r *AuditRequest) TextBytes() (bytes int) {
	const fixedBytes = 128
	for _, one := range r.Rejections {
		bytes += fixedBytes + len(one.Door) + len(one.Address) + len(one.User) + len(one.Action) + len(one.Object) + len(one.Detail)
	}
	return bytes
}

func codeAuditTexts(c *Codec, texts ...*string) {
	for _, text := range texts {
		c.Text(text)
		c.Require(len(*text) <= MaxAuditTextBytes)
	}
}

func (s *Source) Fields(c *Codec) {
	const maxDoorBytes, maxAddressBytes = 8, 64
	Uint(c, &s.Node)
	codeAuditTexts(c, &s.Door, &s.Address)
	c.Require(len(s.Door) <= maxDoorBytes && len(s.Address) <= maxAddressBytes)
}

func (r *Rejection) Fields(c *Codec) {
	r.Source.Fields(c)
	Int(c, &r.Time)
	Uint(c, &r.Count)
	codeAuditTexts(c, &r.User, &r.Action, &r.Object, &r.Detail)
}

func (r *AuditRequest) Fields(c *Codec) {
	r.code(c)
	List(c, &r.Rejections)
	c.Require(len(r.Rejections) <= MaxRejections)
}

// codeBundledWrite is the only place where a Source is coded, so no client can state its own.
func codeBundledWrite(c *Codec, write *Write) {
	var source *Source
	if !c.decoding {
		source = (*write).Routing().Source
	} else if c.remaining() > 0 && c.data[c.at] == tagSourced {
		source = new(Source)
	}
	if source != nil {
		if c.decoding {
			c.take(1)
		} else {
			c.Verbatim([]byte{tagSourced})
		}
		source.Fields(c)
	}
	tagged(c, write, Write.messageTag, func(tag uint8) Write {
		request, _ := freshMessage(tag).(Write)
		return request
	})
	if c.decoding && !c.failed {
		(*write).Routing().Source = source
	}
}
