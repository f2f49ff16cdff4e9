package wire

import "strings"

const tagRelayRoll, tagRelaysSeen = 84, 84

// RelaySet has a bit for each ID from FirstRelay on, so a thousand relays take 125 bytes. It has no gateway, and ends with no zero byte.
type RelaySet string

const maxRelaySetBytes = int(FirstGateway-FirstRelay+7) / 8

// RelaySetOf has one relay, which keeps a log.
func RelaySetOf(id NodeID) RelaySet {
	bit := int(id - FirstRelay)
	return RelaySet(append(make([]byte, bit/8), 1<<(bit%8)))
}

// With is the relays of either.
func (s RelaySet) With(other RelaySet) RelaySet {
	if len(s) < len(other) {
		s, other = other, s
	}
	if other == "" || other == s {
		return s
	}
	bits := []byte(s)
	for i := range len(other) {
		bits[i] |= other[i]
	}
	return RelaySet(bits)
}

// Without is the relays that another set lacks.
func (s RelaySet) Without(other RelaySet) RelaySet {
	bits := []byte(s)
	for i := range min(len(s), len(other)) {
		bits[i] &^= other[i]
	}
	return RelaySet(strings.TrimRight(string(bits), "\x00"))
}

// IDs lists them in order.
func (s RelaySet) IDs() (ids []NodeID) {
	for bit := range 8 * len(s) {
		if s[bit/8]&(1<<(bit%8)) != 0 {
			ids = append(ids, FirstRelay+NodeID(bit))
		}
	}
	return ids
}

func (s *RelaySet) Fields(c *Codec) {
	bits := []byte(*s)
	if c.Bytes(&bits); c.Decoding() {
		*s = RelaySet(bits)
	}
	c.Require(len(*s) <= maxRelaySetBytes && !strings.HasSuffix(string(*s), "\x00"))
}

// RelayRoll is the command that records which relays may have a copy of the log. An erasure waits for each of those, even if it is silent.
type RelayRoll struct{ Enrolled, Retired RelaySet }

// RelaysSeen tells the leader of relays that the log does not record yet.
type RelaysSeen struct{ Relays RelaySet }

func (*RelayRoll) commandTag() uint8 { return tagRelayRoll }
func (*RelaysSeen) bodyTag() uint8   { return tagRelaysSeen }

func (r *RelayRoll) Fields(c *Codec) {
	r.Enrolled.Fields(c)
	r.Retired.Fields(c)
}

func (r *RelaysSeen) Fields(c *Codec) { r.Relays.Fields(c) }
