package wire

// HoldsAppend reports whether a whole message claims to be an AppendRequest.
func HoldsAppend(data []byte) bool {
	return len(data) > MessageHeaderBytes && data[MessageHeaderBytes] == tagAppendRequest
}

// NewRefillable makes a request with memory of its own for a message of up to this size.
func NewRefillable(room int) *AppendRequest { return &AppendRequest{memory: make([]byte, room)} }

// Room is what NewRefillable was given, or 0 for any other request.
func (r *AppendRequest) Room() int { return len(r.memory) }

// Refill copies a message that HoldsAppend into a request that has room for it, and decodes it there. Nothing may use
// what the request held before.
func (c *Coder) Refill(r *AppendRequest, data []byte) error {
	r.checked, r.refusal = false, nil
	r.expandedBytes = 0
	_, err := c.decode(r.memory[:copy(r.memory, data)], func(uint8) Message { return r })
	return err
}
