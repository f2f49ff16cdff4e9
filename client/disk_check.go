package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// ErrNoOtherCopy matches a removal with CheckOtherCopies that changed nothing, since no voter that stays was found sound.
var ErrNoOtherCopy = errors.New("no other copy was found sound")

// removeBesideSoundCopy names its witness to the leader, which alone can tell that no other removal has taken that one away.
func (c *Client) removeBesideSoundCopy(ctx context.Context, id wire.NodeID, options []ChangeOption) error {
	for leaving := []wire.NodeID{id}; ; {
		witness, err := c.awaitSoundVoter(ctx, leaving)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoOtherCopy, err)
		}
		if witness == 0 {
			return &Error{Detail: "no voter would remain, and so no majority", reason: ErrUnsafe}
		}
		err = c.changeMembers(ctx, &wire.MemberRequest{Remove: id, Witness: witness}, options)
		// An earlier try that went unanswered named the same witness, so this answer settles it too.
		if failed, ok := errors.AsType[*Error](err); !ok || failed.reason != ErrConditionFailed {
			return err
		}
		leaving = append(leaving, witness)
	}
}

// awaitSoundVoter returns the first voter, of those that are not leaving, whose copy is found sound, or 0 if all are leaving.
func (c *Client) awaitSoundVoter(ctx context.Context, leaving []wire.NodeID) (wire.NodeID, error) {
	first, err := c.ReplicaStatus(ctx, 0)
	if err != nil {
		return 0, err
	}
	staying := slices.DeleteFunc(first.Members, func(member Member) bool {
		return member.Learner || slices.Contains(leaving, wire.NodeID(member.ID))
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		voter wire.NodeID
		err   error
	}
	outcomes := make(chan outcome, len(staying))
	for _, member := range staying {
		voter := wire.NodeID(member.ID)
		go func() { outcomes <- outcome{voter, c.checkDisk(ctx, voter, first.commit)} }()
	}
	var failures []error
	for range staying {
		checked := <-outcomes
		if checked.err == nil {
			return checked.voter, nil // The others go on, and can repair from this one.
		}
		failures = append(failures, checked.err)
	}
	return 0, errors.Join(failures...)
}

// checkDisk waits until a replica's copy is sound, and reaches a position.
func (c *Client) checkDisk(ctx context.Context, id wire.NodeID, end wire.Position) error {
	const lookEvery = 50 * time.Millisecond
	for begins := true; ; {
		call := &caller.Call{Request: &wire.StatusRequest{CheckDisk: begins}, Node: id}
		if err := c.do(ctx, call); err != nil {
			return fmt.Errorf("replica %d: %w", id, err)
		}
		status := call.Outcome.Reply.(*wire.Status)
		if status.DiskCheck == wire.DiskSound && status.Durable >= end {
			return nil
		}
		if slices.ContainsFunc(status.Unfound, func(lost wire.Span) bool { return lost.To > status.Archived.Start() }) {
			return fmt.Errorf("replica %d lacks some of the log, and finds it on no replica that is running", id)
		}
		begins = status.DiskCheck == wire.DiskUnchecked // It has restarted.
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
