package lockstep

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// ofOldRelease starts a cluster whose nodes are held to the older format.
func ofOldRelease(t *testing.T) (c *Cluster, leader *Member) {
	c = withRelay(t, wire.FirstRelay, func(config *replica.Config) { config.Release.Newest = wire.OldestFormat })
	return c, c.Members[c.Members[0].Status().Leader-1]
}

func TestAFormatThatTheLeaderLacksIsRefused(t *testing.T) {
	c, leader := ofOldRelease(t)
	results, err := c.Write(&wire.FinalizeRequest{Format: wire.OldestFormat + 1})
	if require(t, err); results[0].Code != wire.Unsafe || leader.Status().Format != wire.OldestFormat {
		t.Errorf("the answer is %+v, and the format %d", results[0], leader.Status().Format)
	}
}

func TestAnOldNodeInAFinalizedClusterIgnoresItsPeersOrStops(t *testing.T) {
	c := withRelay(t, wire.FirstRelay, func(config *replica.Config) {
		if config.Node.IsRelay() {
			config.Release.Newest = wire.NewestFormat - 1
		}
	})
	if late := c.Members[3]; !late.Posted[notice.FormatUnknown] || late.Status().Entries > 0 {
		t.Errorf("it has %d entries, and has posted %v", late.Status().Entries, late.Posted)
	}
	// A peer that has yet to apply the new format sends the frame that sets it in an envelope of the old one.
	c.Alter = func(envelope *wire.Envelope) { envelope.Format = wire.NewestFormat - 1 }
	if err := c.Wait(5 * time.Second); !errors.Is(err, replica.ErrOutdated) {
		t.Errorf("it met the newer format in the log, and ended with %v", err)
	}
}

func TestFoundersOfTwoReleasesBeginWithTheOlderFormat(t *testing.T) {
	for old := range wire.NodeID(3) {
		c := withRelay(t, wire.FirstRelay, func(config *replica.Config) {
			if config.Node == old+1 {
				config.Release.Newest = wire.OldestFormat
			}
		})
		if status := c.Members[old].Status(); status.Entries != 1 || status.Format != wire.OldestFormat {
			t.Errorf("the old founder has %d entries, in format %d", status.Entries, status.Format)
		}
	}
}

func TestNoMemberIsAddedAheadOfAFinalizingThatDidNotSeeIt(t *testing.T) {
	c := withRelay(t, wire.FirstRelay, func(config *replica.Config) {
		if config.Node == 3 {
			config.Release.Newest = wire.OldestFormat
		}
	})
	_, err := c.Write(&wire.HandoverRequest{To: 1})
	require(t, errors.Join(err, c.Wait(time.Second)))
	writeAndSpread(t, c, Append("", 0, "s", nil)) // Voters change only if those that remain have lately written.
	require(t, c.Remove(3))
	c.Members = slices.Delete(c.Members, 2, 3)
	require(t, c.Wait(time.Second))
	finalize := &wire.FinalizeRequest{Format: wire.NewestFormat}
	c.Members[0].HoldsTickets = true
	results, err := c.Write(finalize)
	require(t, err)
	finalize.Ticket = *results[0].Ticket
	results, err = c.Write(finalize, &wire.MemberRequest{Add: wire.Member{ID: 4, Addr: "a", Peer: "p"}, MayFork: true})
	if require(t, err); results[0].Code != wire.OK || results[1].Code != wire.Busy {
		t.Errorf("the answers are %+v and %+v", results[0], results[1])
	}
}

// laterWrite is one that the next format adds.
type laterWrite struct{ *wire.ClientRequest }

func (laterWrite) FirstFormat() wire.Format { return wire.OldestFormat + 1 }

func TestAWriteOfTheNextFormatIsNotPassedToTheLeader(t *testing.T) {
	c, _ := ofOldRelease(t)
	relay := c.Members[3]
	c.Alter = func(envelope *wire.Envelope) {
		if forward, is := envelope.Body.(*wire.Forward); is && forward.Probe == 0 {
			t.Error("it was forwarded")
		}
	}
	relay.Submit(laterWrite{&wire.ClientRequest{Route: wire.Route{ID: 1}}})
	require(t, c.Wait(time.Second))
	if results := relay.Results(); len(results) != 1 || results[0].Code != wire.Unsafe || !strings.Contains(results[0].Detail, "finalize") {
		t.Errorf("the answers are %+v", results)
	}
}

func TestTheLogRecordsTheReleaseOfAMemberThatStopsAsTheUpgradeIsFinalized(t *testing.T) {
	var third replica.Config
	c := withRelay(t, wire.FirstRelay, func(config *replica.Config) {
		if config.Release.Name = "new"; config.Node == 3 {
			third, config.Release = *config, wire.Release{Name: "old", Newest: wire.OldestFormat}
		}
	})
	_, err := c.Write(&wire.HandoverRequest{To: 1})
	require(t, errors.Join(err, c.Wait(time.Second)))
	leader, follower, devices := c.Members[0], c.Members[1], c.Members[2].devices
	c.Members = slices.Delete(c.Members, 2, 3)
	require(t, errors.Join(c.Start(third, devices), c.Wait(5*time.Second)))

	// The slow disk keeps the new format from being committed until the leader has lost touch with the third.
	c.Members = c.Members[:3]
	follower.Delay = func(store.JobKind) time.Duration { return 400 * time.Millisecond }
	results, err := c.Write(&wire.FinalizeRequest{Format: wire.NewestFormat})
	follower.Delay = nil
	require(t, errors.Join(err, c.Wait(5*time.Second)))
	if status := leader.Status(); results[0].Code != wire.OK || status.Releases.Of(3).Name != "new" {
		t.Errorf("the answer is %+v, and the log records %v", results[0], status.Releases)
	}
}
