package wire

// Tunnel carries reads from an edge to its source, and their replies back. The messages of one Session are numbered from 1 each
// way. A gap ends the session, as a break would end a connection.
type Tunnel struct {
	Session uint64 // The edge's later ones are higher.
	Number  uint64 // From the source, 0 says that it does not know the session.

	Taken uint64    // From the edge: the Size of all that it has received in the session.
	Shelf RequestID // From the edge: the read that its level readers share, which others must not hold up.
	// From the source: where its log ended, how many erasures this and all later messages heed, and its latest proof.
	End      Index
	Erasures uint64
	Proof    CommitProof

	Messages []Message
}

// MaxTunnelled bounds the requests in one Tunnel.
const MaxTunnelled = 64

const tagTunnel = 222

func (*Tunnel) bodyTag() uint8 { return tagTunnel }

// Size is about how many bytes the messages take.
func (t *Tunnel) Size() (bytes int) {
	for _, message := range t.Messages {
		bytes += TunnelledSize(message)
	}
	return bytes
}

// TunnelledSize is one message's part in that.
func TunnelledSize(message Message) int {
	bytes, names := 64, []string(nil)
	switch message := message.(type) {
	case *Entries:
		bytes += message.Size() + (MaxNameBytes+32)*len(message.Removed)
	case *End:
		bytes += 16 * len(message.Offsets)
	case *Catalog:
		bytes += message.Size()
	case *CatalogRequest:
		names = message.Cursors
	case *ReadRequest:
		names = message.Streams
	case *EndRequest:
		names = message.Streams
	}
	for _, name := range names {
		bytes += len(name) + 4
	}
	return bytes
}

func (t *Tunnel) Fields(c *Codec) {
	Uint(c, &t.Session)
	Uint(c, &t.Number)
	Uint(c, &t.Taken)
	Uint(c, &t.Shelf)
	Uint(c, &t.End)
	Uint(c, &t.Erasures)
	t.Proof.Fields(c)
	Each(c, &t.Messages, func(c *Codec, message *Message) { tagged(c, message, Message.messageTag, freshTunnelled) })
}

func freshTunnelled(tag uint8) Message {
	switch tag {
	case tagReadRequest, tagCredit, tagCancel, tagEndRequest, tagEntries, tagSeeking, tagEnd, tagResult, tagCatalogRequest, tagCatalog:
		return freshMessage(tag)
	}
	return nil
}
