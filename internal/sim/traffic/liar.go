package traffic

import (
	"tideline/internal/core/wire"
	"tideline/internal/sim/place"
)

// ShowProofs connects to a replica, shows it some proofs as a witness would, and hangs up.
func (t *Traffic) ShowProofs(replica place.Place, proofs ...wire.CommitProof) {
	stream := &t.Network.Dial(place.East, replica, deaf{}).ToServer
	stream.Send(&wire.Hello{Version: wire.ProtocolVersion})
	for i, proof := range proofs {
		stream.Send(&wire.Ping{ID: wire.RequestID(i + 1), Proof: proof})
	}
	stream.Close()
}

// deaf ignores what a connection brings.
type deaf struct{}

func (deaf) Receive(wire.Message) {}
func (deaf) Closed()              {}
