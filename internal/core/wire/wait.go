package wire

import (
	"fmt"
	"strings"
)

// WaitCause is why a cluster elects no leader that can commit.
type WaitCause uint8

const (
	// NotWaiting also covers the first moments of a stall, and an ordinary election.
	NotWaiting WaitCause = iota
	// NoMajority means that too few intact voters are in touch with this replica. The others may be going on without it.
	NoMajority
	// MajorityLost means that so many disks are Lost that the rest are no majority.
	MajorityLost
	// FounderAway means that a new cluster has yet to hear from every founder.
	FounderAway
	// HolderAway means that no replica in touch has all that is known to be committed.
	HolderAway
	// VoterAway means that too few voters can prove that their disks are current, so every voter must take part, and some do not.
	VoterAway
	// LostDiskHeldMore means the same need, and that a Lost replica refuses its vote because it once had a longer log than any other.
	LostDiskHeldMore
)

func (c WaitCause) String() string {
	return nameOf(c, "none", "no_majority", "majority_lost", "founder_away", "holder_away", "voter_away", "lost_disk_held_more")
}

// HasMajority reports whether a majority is in touch and waits all the same, so that the wait is the whole cluster's.
func (c WaitCause) HasMajority() bool { return c > NoMajority }

// Resumable reports whether a ResumeRequest can end the wait.
func (c WaitCause) Resumable() bool { return c == VoterAway || c == LostDiskHeldMore }

// Wait is one replica's account of why the cluster saves nothing. It is never changed in place.
type Wait struct {
	Cause WaitCause
	For   []NodeID // The replicas that it is waiting for, as far as it can tell.
	Runs  Runs     // The voters in touch that are not Lost. A ResumeRequest names these.
	// Vouched says that the replica has the operator's word, and counts on the strength of it.
	Vouched bool
	// OneDevice says that its anchor is on its data's device, so that it would not notice a snapshot of that one device.
	OneDevice bool
}

// A rescue, which has no login, looks for these in the answer of /readyz.
const (
	// HasStopped begins the account of MajorityLost.
	HasStopped = "the cluster has stopped"
	// NotCaughtUp is all that an empty replica can say, since it knows no voters to wait for.
	NotCaughtUp = "this replica has not caught up since it started"
)

// String says why the cluster waits, for whom, and what ends that. Every door and the log use these words.
func (w Wait) String() string {
	const resume = "run `tideline resume`, which can lose acknowledged entries if a machine was restored from an image"
	whom := NameReplicas(w.For)
	if len(w.For) == 0 {
		whom = "a replica that does not vote"
	}
	switch w.Cause {
	case NoMajority:
		return fmt.Sprintf("no majority of intact replicas is in touch: start or reconnect %s", whom)
	case MajorityLost:
		return fmt.Sprintf(HasStopped+", since the disks of %s are lost and the rest are no majority. "+
			"Start every replica and put back a lost disk, or if they are gone for good, see `tideline force-restart --help`", whom)
	case FounderAway:
		return fmt.Sprintf("a new cluster needs all its founders, and is waiting for %s", whom)
	case HolderAway:
		return fmt.Sprintf("the cluster is waiting for %s: no replica in touch has all the entries that are known to be "+
			"committed. See 'Waiting for a holder' in the runbook", whom)
	case VoterAway:
		return fmt.Sprintf("the cluster is waiting for %s: after reboots, too few of the others can prove that their disks "+
			"are current. To end the wait, bring back what is missing, or start an empty replica in its place, or %s", whom, resume)
	case LostDiskHeldMore:
		return fmt.Sprintf("the cluster is waiting, since %s lost entries that no intact disk has. They were never "+
			"acknowledged, unless another disk was rolled back. To end the wait, put back the lost disk, or %s", whom, resume)
	}
	return ""
}

// NameReplicas is "replica 4" or "replicas 4, 5".
func NameReplicas[ID NodeID | int](ids []ID) string {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ", ")
	if len(ids) == 1 {
		return "replica " + list
	}
	return "replicas " + list
}

// ClusterWait picks the account to act on, among those of several replicas: that of the one in touch with the most. So a resume
// passes over no voter that it could have heard.
func ClusterWait(waits []Wait) (best Wait) {
	for _, w := range waits {
		// One replica that knows of a missing frame stops the others too.
		isGraver := len(w.Runs) == len(best.Runs) && w.Cause == HolderAway
		if w.Cause != NotWaiting && (best.Cause == NotWaiting || len(w.Runs) > len(best.Runs) || isGraver) {
			best = w
		}
	}
	return best
}

// ResumeRequest gives one replica the operator's word that none of these runs is on a machine that was restored from an image.
// It names runs, so a request that comes late says nothing about a machine that has since booted again. The answer is a Status.
type ResumeRequest struct {
	ID   RequestID
	Runs Runs
	// CoversDevices adds the word that no device was restored either. A replica whose Wait says OneDevice needs that.
	CoversDevices bool
}

const tagResumeRequest = 70

func (*ResumeRequest) messageTag() uint8 { return tagResumeRequest }

func (r *ResumeRequest) Fields(c *Codec) {
	Uint(c, &r.ID)
	r.Runs.Fields(c)
	c.Bool(&r.CoversDevices)
}

func (w *Wait) Fields(c *Codec) {
	Uint(c, &w.Cause)
	Each(c, &w.For, Uint)
	w.Runs.Fields(c)
	c.Bool(&w.Vouched)
	c.Bool(&w.OneDevice)
}
