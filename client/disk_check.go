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

// AwaitOtherCopy waits until some voter other than the given replica has read from its disk all of the log that is not archived,
// and repaired any damage. Call it before RemoveMember, while the replica that leaves can still supply those repairs.
func (c *Client) AwaitOtherCopy(ctx context.Context, leaving int) error {
	first, err := c.ReplicaStatus(ctx, 0)
	if err != nil {
		return err
	}
	staying := slices.DeleteFunc(first.Members, func(member Member) bool { return member.ID == leaving || member.Learner })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan error, len(staying))
	for _, member := range staying {
		go func() { outcomes <- c.checkDisk(ctx, wire.NodeID(member.ID), first.commit) }()
	}
	var failures []error
	for range staying {
		err := <-outcomes
		if err == nil {
			return nil // The others go on, and can repair from this one.
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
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
