package wire

// CallOrigin says what must have come before a change that a door passes on. A door cannot see whether its client is still waiting,
// so the leader refuses the change as Overtaken if it would undo a call that need not have come before it.
// There is none for the Go client, which asks for a Ticket only while its call is waiting.
type CallOrigin struct {
	// Connection is drawn at random, and is never 0. The calls of one connection are decided in order, so none overtakes another.
	Connection uint64
	// Proven is a frame that existed before the client sent the request, wherever that was held up.
	Proven LogID
	// Arrived is the latest frame that the door knew of when the request reached it.
	Arrived LogID
	// Repeats says that the client sends a refused request again by itself, so its program never sees the refusal.
	Repeats bool
}

// Precedent is the command that records a call which later ones must not undo by being late. It follows the call's own command,
// or stands alone if the call found nothing to change.
type Precedent struct {
	Connection uint64   // As in the call's CallOrigin.
	Keys       []uint64 // Each stands for something that the call did.
}

const tagPrecedent = 92

func (*Precedent) commandTag() uint8 { return tagPrecedent }

// size is no less than the encoding.
func (p *Precedent) size() int { return 16 + 10*len(p.Keys) }

func (p *Precedent) Fields(c *Codec) {
	Uint(c, &p.Connection)
	Each(c, &p.Keys, Uint)
}

func (o *CallOrigin) Fields(c *Codec) {
	if Uint(c, &o.Connection); o.Connection != 0 {
		o.Proven.Fields(c)
		o.Arrived.Fields(c)
		c.Bool(&o.Repeats)
	}
}
