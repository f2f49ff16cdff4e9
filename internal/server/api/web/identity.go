package web

import "tideline/internal/core/wire"

// identity is that of this node's log, as far as the node knows it.
func (d *door) identity() wire.LogIdentity {
	id := wire.LogIdentity{Cluster: d.Cluster}
	if d.Founding != nil {
		id.Founding = wire.Founding(d.Founding.Load())
	}
	return id
}

// stateIdentity sets the answer's header. A node with an empty disk may learn the founding while a request waits.
func (v *visit) stateIdentity() {
	if id := v.identity(); id != v.stated {
		v.stated, v.statedText = id, id.String()
		v.response.Header().Set(clusterHeader, v.statedText)
	}
}
