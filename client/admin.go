package client

import (
	"context"
	"slices"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// LastSequence is the last sequence number saved under a client ID, or 0 if there is none. It is linearizable, but an
// append that an earlier process left in flight may still be saved after it.
func (c *Client) LastSequence(ctx context.Context, clientID string) (uint64, error) {
	call := &caller.Call{Request: &wire.ClientRequest{Action: wire.LastSequence, Client: clientID}}
	if err := c.do(ctx, call); err != nil {
		return 0, err
	}
	return uint64(call.Outcome.Result.Sequence), nil
}

// Retire ends a client ID for ever: no append will be saved under it again.
func (c *Client) Retire(ctx context.Context, clientID string) error {
	return c.do(ctx, &caller.Call{Request: &wire.ClientRequest{Action: wire.RetireID, Client: clientID}})
}

// Handover moves leadership to a replica, or with 0 to one that the leader chooses, and returns the new leader.
func (c *Client) Handover(ctx context.Context, to int) (leader int, err error) {
	if err := checkNodeIDs(to); err != nil {
		return 0, err
	}
	call := &caller.Call{Request: &wire.HandoverRequest{To: wire.NodeID(to)}}
	if err := c.do(ctx, call); err != nil {
		return 0, err
	}
	return int(call.Outcome.Result.Leader), nil
}

// Member is one replica and the addresses, as host:port, at which it is found.
type Member struct {
	ID    int
	Addr  string // For this client.
	Peer  string // For other replicas.
	Kafka string
	HTTP  string
	// Learner marks a member that has no vote yet. Every new one starts so.
	Learner bool
	// Replaces, unless it is zero, is a voter that leaves when this learner is ready to vote.
	Replaces int
}

// ChangeOption modifies AddMember or RemoveMember.
type ChangeOption int

// MayForkIfOldDisksReturn allows growth that is otherwise refused, because disks from when the cluster was smaller could
// start as a cluster of their own. The caller must see to it that no removed replica starts again, and that no disk is
// rolled back to before the call. It is off because the log can fork otherwise. Pass it only if growth was refused and you
// can see to that. See journal/bugs/recovery/12-strict-growth.md.
const MayForkIfOldDisksReturn ChangeOption = 1

// CheckOtherCopies has RemoveMember first wait until a voter that stays has read from its disk all of the log that is not
// archived, and repaired any damage, while the replica that leaves can still supply those repairs. If that voter is removed
// meanwhile, it waits for another. If none can, the error matches ErrNoOtherCopy. It is off because a stolen key must be revoked
// at once, and the check can take hours. Pass it otherwise. See journal/bugs/consensus/t-ops-1-two-removals-at-once.md.
const CheckOtherCopies ChangeOption = 2

// AddMember returns once the replica has joined as a learner. The leader gives it a vote when it has caught up, which
// Status shows. Repeating the call does no harm.
func (c *Client) AddMember(ctx context.Context, m Member, options ...ChangeOption) error {
	if err := checkNodeIDs(m.ID, m.Replaces); err != nil {
		return err
	}
	learner := wire.Member{
		ID: wire.NodeID(m.ID), Addr: m.Addr, Peer: m.Peer, Kafka: m.Kafka, HTTP: m.HTTP,
		Learner: true, Replaces: wire.NodeID(m.Replaces),
	}
	return c.changeMembers(ctx, &wire.MemberRequest{Add: learner}, options)
}

// Introduce gives a replica that is joining the caller's word that another is a member. An empty replica otherwise trusts one only if
// a second confirms it, or if most of those in its config answer, since a removed replica's key may be stolen. A sole voter has no second.
func (c *Client) Introduce(ctx context.Context, member, to int) error {
	if err := checkNodeIDs(member, to); err != nil {
		return err
	}
	return c.do(ctx, &caller.Call{Request: &wire.IntroduceRequest{Member: wire.NodeID(member)}, Node: wire.NodeID(to)})
}

// RemoveMember removes a replica for good. Its ID can never be used again.
func (c *Client) RemoveMember(ctx context.Context, id int, options ...ChangeOption) error {
	if err := checkNodeIDs(id); err != nil {
		return err
	}
	if slices.Contains(options, CheckOtherCopies) {
		return c.removeBesideSoundCopy(ctx, wire.NodeID(id), options)
	}
	return c.changeMembers(ctx, &wire.MemberRequest{Remove: wire.NodeID(id)}, options)
}

func (c *Client) changeMembers(ctx context.Context, request *wire.MemberRequest, options []ChangeOption) error {
	request.MayFork = slices.Contains(options, MayForkIfOldDisksReturn)
	return c.do(ctx, &caller.Call{Request: request})
}
