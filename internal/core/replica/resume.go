package replica

import (
	"tideline/internal/core/wire"
)

// resume answers a ResumeRequest. Unlike the operator's other requests it is no write, since there is no leader to take one.
func (r *Replica) resume(request *wire.ResumeRequest) wire.Message {
	if len(request.Runs) > wire.MaxMembers || r.config.Node.IsRelay() {
		return &wire.Result{ID: request.ID, Code: wire.Invalid, Detail: "a resume goes to a replica, and names only members"}
	}
	if r.config.OneDevice && !request.CoversDevices {
		const why = "this replica's anchor is on its data's device, so it needs the word that this device was not restored either"
		return &wire.Result{ID: request.ID, Code: wire.Unsafe, Detail: why}
	}
	if err := r.node.Resume(request.Runs); err != nil {
		return &wire.Result{ID: request.ID, Code: wire.Unsafe, Detail: err.Error()}
	}
	status := r.Status()
	status.ID = request.ID
	return status
}
