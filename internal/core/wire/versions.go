package wire

import (
	"fmt"
	"slices"
)

// More reports whether a message goes on. It lets one gain fields without a new Format, at the end of its Fields:
//
//	if c.More() {
//		Uint(c, &p.Added)
//	}
//
// From a sender that lacks such a field it decodes as zero, which must mean what its absence did. A receiver that lacks it
// acts as mayIgnore says. This works only for what ends a message. So it does not for a Write, a Result or a Command, which
// also come in lists, or for a type within a message.
func (c *Codec) More() bool { return !c.decoding || c.remaining() > 0 }

// mayIgnore reports whether a message counts without some last fields that this program does not know. Whatever a request asks
// for is honoured or refused, so there they must be zero. Every zero field is coded as zero bytes.
func mayIgnore(message Message, unknown []byte) bool {
	switch message.(type) {
	case *Hello, *PeerHello, *Envelope, *Ping, *Welcome, *Pong, *Status, *Entries, *Seeking, *End, *Catalog, *Committed, *Arriving:
		return true
	case Write, *Result:
		return false
	}
	return !slices.ContainsFunc(unknown, func(b byte) bool { return b != 0 })
}

// ProtocolError turns away a client or a peer that speaks this version.
type ProtocolError uint32

func (e ProtocolError) Error() string {
	older := "the program that connected"
	if e > ProtocolVersion {
		older = "the replica"
	}
	return fmt.Sprintf("the replica speaks version %d of the protocol, and not version %d: upgrade %s", ProtocolVersion, uint32(e), older)
}
