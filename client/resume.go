package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Wait is why a cluster saves nothing.
type Wait struct {
	// Cause is "voter_away", "lost_disk_held_more", "holder_away", "founder_away", "majority_lost" or "no_majority".
	Cause     string
	For       []int // The replicas that it is waiting for.
	InTouch   []int // The intact replicas that are waiting.
	Resumable bool  // Resume can end it.
	// OneDevice is those in touch whose anchors are on their data's devices. They cannot tell if a snapshot of that was put back.
	OneDevice []int
	// NoDeviceWasRestored is for the caller to set. It is the word that Resume needs for those replicas.
	NoDeviceWasRestored bool

	account wire.Wait
}

// String says why the cluster waits, for whom, and what ends that.
func (w *Wait) String() string { return w.account.String() }

func waitOf(account wire.Wait) *Wait {
	if account.Cause == wire.NotWaiting {
		return nil
	}
	w := &Wait{Cause: account.Cause.String(), For: idsOf(account.For), Resumable: account.Cause.Resumable(), account: account}
	for _, run := range account.Runs {
		w.InTouch = append(w.InTouch, int(run.Node))
	}
	return w
}

func idsOf(nodes []wire.NodeID) (ids []int) {
	for _, id := range nodes {
		ids = append(ids, int(id))
	}
	return ids
}

// clusterWait passes over a replica that is merely cut off from a leader.
func (s *Status) clusterWait() *Wait {
	var accounts []wire.Wait
	var oneDevice []int
	for _, node := range s.Nodes {
		if node.Status != nil && node.Status.Wait != nil && node.Status.Wait.account.OneDevice {
			oneDevice = append(oneDevice, node.ID)
		}
		if node.Status != nil && node.Status.Wait != nil && (s.Leader == 0 || node.Status.Wait.account.Cause.HasMajority()) {
			accounts = append(accounts, node.Status.Wait.account)
		}
	}
	wait := waitOf(wire.ClusterWait(accounts))
	if wait != nil {
		wait.OneDevice = slices.DeleteFunc(oneDevice, func(id int) bool { return !slices.Contains(wait.InTouch, id) })
	}
	return wait
}

// Resume ends a wait that Status has reported, and returns once the cluster has committed again. It is the caller's word that no
// machine of wait.InTouch was restored from an image or a snapshot. If one was, acknowledged entries can be lost.
//
// After an unknown outcome the word stands, until the cluster commits or one of those replicas restarts.
func (c *Client) Resume(ctx context.Context, wait *Wait) error {
	if wait == nil || !wait.account.Cause.Resumable() {
		return &Error{Detail: "the cluster is not in a wait that a resume can end", reason: ErrUnsafe}
	}
	if len(wait.OneDevice) > 0 && !wait.NoDeviceWasRestored {
		const why = "replicas %v would not notice a restored snapshot of their device: set NoDeviceWasRestored if you know of none"
		return &Error{Detail: fmt.Sprintf(why, wait.OneDevice), reason: ErrUnsafe}
	}
	failures := make([]error, len(wait.account.Runs))
	var telling sync.WaitGroup
	for i, run := range wait.account.Runs {
		telling.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 2*statusPatience)
			defer cancel()
			request := &wire.ResumeRequest{Runs: wait.account.Runs, CoversDevices: wait.NoDeviceWasRestored}
			failures[i] = c.do(ctx, &caller.Call{Request: request, Node: run.Node})
		})
	}
	telling.Wait()
	// One that has restarted voids the word. One that was silent may have taken it.
	restarted := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, ErrUnsafe) })
	if restarted >= 0 {
		return failures[restarted]
	}
	if !slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, ErrDenied) }) {
		return failures[0]
	}
	return c.awaitResumption(ctx, wait)
}

// resumePatience is twice what promise 5 allows.
const resumePatience = 10 * time.Second

func (c *Client) awaitResumption(ctx context.Context, wait *Wait) error {
	ctx, cancel := context.WithTimeout(ctx, resumePatience)
	defer cancel()
	var unvouched []int
	for ctx.Err() == nil {
		var lacking []int
		for _, node := range c.askMembers(ctx, wait.members(), nil) {
			switch s := node.Status; {
			case errors.Is(node.Err, ErrClosed):
				return &Error{Unknown: true, cause: ErrClosed}
			case s != nil && s.Wait == nil && s.Leader != 0 && s.Standing == wire.Proven.String():
				return nil
			case s == nil || s.Wait != nil && !s.Wait.account.Vouched:
				lacking = append(lacking, node.ID)
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(50 * time.Millisecond):
			unvouched = lacking
		}
	}
	detail := fmt.Sprintf("%s have elected no leader yet, and each of them must vote. If one is hung, stop it and resume again",
		wire.NameReplicas(wait.InTouch))
	if len(unvouched) > 0 {
		detail += fmt.Sprintf(". The word does not count at %s: out of reach, restarted, out of room, or on a disk that may be a backup or is damaged",
			wire.NameReplicas(unvouched))
	}
	return &Error{Unknown: true, Detail: detail, cause: ctx.Err()}
}

func (w *Wait) members() (members []Member) {
	for _, run := range w.account.Runs {
		members = append(members, Member{ID: int(run.Node)})
	}
	return members
}
