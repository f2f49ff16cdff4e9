package upkeep

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/segments"
	"tideline/internal/core/wire"
)

// A deletion takes entries from every replica, so it needs the consent of every voter. Each has the log record what its
// settings allow. That record stands while the replica is down, so one dead machine does not fill the others' disks.

// Ages holds back the deletion of young segments. The disks then fill, and their shares refuse whoever writes most.
type Ages interface {
	LeastAge() time.Duration
	// AgedBefore is the first segment that may be younger than that.
	AgedBefore() wire.Segment
	SegmentAgo(millis int64) wire.Segment
}

// consenting is a replica's last request that its consent be recorded.
type consenting struct {
	askedTerm wire.Term
	askAt     time.Duration
}

// deletion is the leader's side, for one term.
type deletion struct {
	requests   []wire.Consent    // Not yet proposed.
	proposed   segments.Consents // The committed consents, with this leader's proposals applied.
	complainAt time.Duration
	wait       string // See RetentionWait.
}

func (u *Upkeep) ownConsent() wire.Consent {
	consent := wire.Consent{Node: u.config.Node}
	if u.config.DeleteOld && !u.config.HasArchive {
		consent.Beyond = uint64(u.config.RetainBytes)
	}
	return consent
}

func (u *Upkeep) offerConsent() {
	c, own, leader := &u.consenting, u.ownConsent(), u.Node.Leader()
	if own.Beyond == u.State.Consents.Of(own.Node) || own.Node.IsRelay() || leader == 0 {
		return
	}
	if c.askedTerm != u.Node.Term() || u.now >= c.askAt {
		c.askedTerm, c.askAt = u.Node.Term(), u.now+u.config.Retry
		u.tell(leader, &wire.Consent{Node: own.Node, Beyond: own.Beyond})
	}
}

func (u *Upkeep) receiveConsent(from wire.NodeID, consent wire.Consent) {
	d := &u.deletion
	u.forgetEarlierTerms()
	if _, member := u.Node.Log().Membership().Find(from); member && from == consent.Node {
		d.requests = slices.DeleteFunc(d.requests, func(earlier wire.Consent) bool { return earlier.Node == from })
		d.requests = append(d.requests, consent)
	}
}

func (u *Upkeep) recordConsents() (commands []wire.Command) {
	d := &u.deletion
	for _, consent := range d.requests {
		if consent.Beyond != d.proposed.Of(consent.Node) {
			d.proposed = d.proposed.With(consent)
			commands = append(commands, &consent)
		}
	}
	d.requests = nil
	return commands
}

// deletable is the segment before which every voter's settings give the log up. The leader's own count as they are now,
// whatever the log says of them.
func (u *Upkeep) deletable() wire.Segment {
	d, kept := &u.deletion, u.ownConsent().Beyond
	if kept == 0 && len(d.proposed) == 0 {
		d.wait = ""
		return 0
	}
	var keepers []wire.NodeID
	// The latest membership may not be committed yet, so the voters of both are asked.
	for _, membership := range []wire.Membership{u.State.Membership, u.Node.Log().Membership()} {
		for _, member := range membership.Members {
			beyond := d.proposed.Of(member.ID)
			switch {
			case member.Learner:
			case beyond > 0:
				kept = max(kept, beyond)
			case !slices.Contains(keepers, member.ID):
				keepers = append(keepers, member.ID)
			}
		}
	}
	if len(keepers) == 0 && u.ownConsent().Beyond > 0 {
		if topics := u.State.Topics.Outliving(u.Ages.LeastAge().Milliseconds()); topics > 0 {
			if u.complaintDue(&d.complainAt) {
				d.wait = fmt.Sprintf("%d topics to stop being compacted, or having a retention.ms that delete_old would cut short", topics)
				u.Board.Warn(notice.DeletionRefused, "nothing is deleted: %d topics are compacted, or have a retention.ms that "+
					"delete_old would cut short. Change their settings, or use an archive", topics)
			}
			return 0
		}
		d.complainAt, d.wait = 0, ""
		return min(u.Ages.AgedBefore(), u.State.DeletableBefore(int64(kept), u.measured()...))
	}
	if u.complaintDue(&d.complainAt) {
		d.wait = fmt.Sprintf("the voters %v to be given delete_old, like the others", keepers)
		u.Board.Warn(notice.DeletionRefused, "nothing is deleted: some replicas have delete_old, but %v lack it, have an "+
			"archive, or have yet to say. Give all the same settings, and remove any that is dead", keepers)
	}
	return 0
}
