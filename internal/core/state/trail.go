package state

import (
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// PlanTrail places a batch of events in the audit trail. It cannot refuse, so no quota or setting lets a change go unrecorded.
// The write that they are about must have passed Sift.
func PlanTrail(p *Planner, events wire.Batch) *wire.Append {
	part := wire.StreamBatch{Stream: wire.AuditStream, Batch: events}
	p.place(part, p.offsets.Find(part.Stream))
	p.entries += wire.Index(events.Count())
	return &wire.Append{Batches: []wire.StreamBatch{part}}
}

// obstacleToTrail is never for want of room. The trail's row stays in memory, so only its first event can have to wait.
func obstacleToTrail(c ColdPlan, unknown *[]string) streams.Obstacle {
	if c.state.Streams.InMemory(table.KeyOf(wire.AuditStream)) {
		return streams.NoObstacle
	}
	obstacle := c.obstacleTo(wire.AuditStream, false)
	if obstacle == streams.Unfetched {
		*unknown = append(*unknown, wire.AuditStream)
	} else if row, _ := c.state.Streams.Found.Get(table.KeyOf(wire.AuditStream)); row != nil { // A user's, from an earlier release.
		return c.obstacleTo(wire.AuditStream, true)
	}
	return obstacle
}

// refuseTouchingTrail allows only a trim, which is how the trail is kept from filling the disks. That has its event too.
func refuseTouchingTrail(request *wire.TopicRequest) *wire.Result {
	if request.Name != wire.AuditStream || request.Action == wire.TrimStream || request.Action == wire.TrimTopic {
		return nil
	}
	return new(wire.Refusal(wire.Invalid, "%q is the audit trail, which can only be read and trimmed", wire.AuditStream))
}
