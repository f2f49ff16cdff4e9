package state

import (
	"fmt"
	"strings"
	"testing"

	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

func limited(t *testing.T, quotas quota.Quotas) *leader {
	limits := roomyLimits()
	limits.Quotas = quotas
	return newLeader(t, New(wire.Membership{}), limits)
}

func appendAs(user, stream, client string) *wire.AppendRequest {
	request := appendTo(stream, "", 0, wire.Record{})
	request.Owner = user
	if client != "" {
		request.Client, request.Sequence = wire.WithOwner(client, user), 1
	}
	return request
}

func commitAs(user, group string, committedOffsets ...wire.CommittedOffset) *wire.GroupRequest {
	return &wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Name: group, Owner: user, Group: wire.Group{CommittedOffsets: committedOffsets}}}
}

// Each way to make a row is refused at the quota, whether the rows before it are applied, only planned, or were loaded from
// a snapshot. Another user is not affected.
func TestEveryKindOfRowHasAQuota(t *testing.T) {
	longNote := strings.Repeat("n", 1000)
	for name, example := range map[string]struct {
		quota quota.Quota
		key   string
		write func(user string, n int) wire.Write
	}{
		"streams": {quota.Quota{Streams: 3}, "streams", func(user string, n int) wire.Write {
			return appendAs(user, fmt.Sprint(user, n), "")
		}},
		"the streams of empty topics": {quota.Quota{Streams: 3}, "streams", func(user string, n int) wire.Write {
			return &wire.TopicRequest{Owner: user, Name: fmt.Sprint(user, n), Partitions: 1}
		}},
		"named IDs": {quota.Quota{ClientIDs: 3}, "client_ids", func(user string, n int) wire.Write {
			return appendAs(user, "s", fmt.Sprint(n))
		}},
		"issued IDs": {quota.Quota{ClientIDs: 3}, "client_ids", func(user string, _ int) wire.Write {
			return &wire.ClientRequest{Owner: user, Action: wire.OpenID}
		}},
		"IDs that are only retired": {quota.Quota{ClientIDs: 3}, "client_ids", func(user string, n int) wire.Write {
			return &wire.ClientRequest{Owner: user, Action: wire.RetireID, Client: wire.WithOwner(fmt.Sprint(n), user)}
		}},
		"groups": {quota.Quota{Groups: 3}, "groups", func(user string, n int) wire.Write {
			return commitAs(user, fmt.Sprint(user, n), wire.CommittedOffset{Topic: "t"})
		}},
		"offsets": {quota.Quota{Offsets: 3}, "offsets", func(user string, n int) wire.Write {
			return commitAs(user, user, wire.CommittedOffset{Topic: "t", Partition: uint32(n)})
		}},
		"notes": {quota.Quota{GroupBytes: 3500}, "group_state_mb", func(user string, n int) wire.Write {
			return commitAs(user, user, wire.CommittedOffset{Topic: "t", Partition: uint32(n), Note: longNote})
		}},
		"partitions": {quota.Quota{Partitions: 30}, "partitions", func(user string, n int) wire.Write {
			return &wire.TopicRequest{Owner: user, Name: fmt.Sprint(user, n), Partitions: 10}
		}},
		"long names": {quota.Quota{StateBytes: 1000}, "state_mb", func(user string, n int) wire.Write {
			return appendAs(user, fmt.Sprint(user, n, longNote[:240]), "")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			l := limited(t, quota.Quotas{Default: example.quota})
			for n := range 3 {
				l.expect(wire.OK, example.write("ann", n))
			}
			l.expect(wire.OverQuota, example.write("ann", 3))
			l.commit()
			l.expect(wire.OverQuota, example.write("ann", 3))

			l = newLeader(t, reloaded(t, l.state), l.planner.limits)
			refusal := l.expect(wire.OverQuota, example.write("ann", 3)).Detail
			if !strings.Contains(refusal, "user ann") || !strings.Contains(refusal, "quotas."+example.key) {
				t.Errorf("the refusal does not say whose quota it is and how to raise it: %s", refusal)
			}
			l.expect(wire.OK, example.write("bob", 0))
		})
	}
}

func TestAUserAtItsQuotasGoesOnUsingWhatItHas(t *testing.T) {
	l := limited(t, quota.Quotas{Default: quota.Quota{Streams: 2, ClientIDs: 1, Groups: 1, Offsets: 1, Partitions: 1}})
	l.expect(wire.OK, appendAs("ann", "s", "job"))
	l.expect(wire.OK, &wire.TopicRequest{Owner: "ann", Name: "t", Partitions: 1})
	l.expect(wire.OK, commitAs("ann", "g", wire.CommittedOffset{Topic: "t", Offset: 1}))
	l.commit()

	refused := appendAs("ann", "new", "job")
	refused.Sequence = 2
	l.expect(wire.OverQuota, refused)
	next := appendAs("ann", "s", "job")
	next.Sequence = 2 // The refusal did not use it up.
	l.expect(wire.OK, next)
	l.expect(wire.OK, commitAs("ann", "g", wire.CommittedOffset{Topic: "t", Offset: 2}))
	l.expect(wire.OK, &wire.ClientRequest{Owner: "ann", Action: wire.RetireID, Client: "job@ann"})

	// To delete gives the quota back.
	l.expect(wire.OK, &wire.TopicRequest{Owner: "admin", Action: wire.DeleteTopic, Name: "t"})
	l.expect(wire.OK, &wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Name: "g", Delete: true}})
	l.commit()
	l.expect(wire.OK, &wire.TopicRequest{Owner: "ann", Name: "t", Partitions: 1})
	l.expect(wire.OK, commitAs("ann", "h", wire.CommittedOffset{Topic: "t"}))
}

func TestGreedyUsersLeaveRoomAndTheSnapshotStaysWithinTheTotal(t *testing.T) {
	const total = 4 << 20
	l := limited(t, quota.Quotas{TotalBytes: total / 2, TotalStreamBytes: total / 2})
	for _, user := range []string{"ann", "bob"} {
		for n := 0; l.decide(appendAs(user, fmt.Sprintf("%s%0200d", user, n), fmt.Sprintf("%0200d", n))).Code == wire.OK; n++ {
			if n%100 == 0 {
				l.commit()
			}
		}
	}
	for n := range 100 {
		l.expect(wire.OK, appendAs("modest", fmt.Sprint(n), fmt.Sprint(n)))
	}
	l.commit()
	if size := len(l.state.Freeze().Encode()); size > total || size < total/2 {
		t.Errorf("the snapshot has %d bytes, and the total is %d", size, total)
	}
}

func TestTheDefaultsAllowAMillionStreamsAndClientIDs(t *testing.T) {
	const million = 1_000_000
	l := limited(t, quota.Defaults())
	charge := quota.StreamCharge("shipment-123456789012345")
	charge.Add(clients.Charge("invoicing-worker-1234567@harrowgate"))
	for i := range charge {
		charge[i] *= million
	}
	if refusal := l.planner.budget.Check("harrowgate", charge); refusal != nil {
		t.Error(refusal.Detail)
	}
}

func TestRetryWindowsHaveABoundInAll(t *testing.T) {
	l := limited(t, quota.Quotas{})
	l.state.accounts.Charge(l.state.accounts.Open("ann"), quota.Usage{quota.ExtraResults: clients.AllExtraResults * 9 / 10})
	for _, user := range []string{"ann", "bob"} {
		for sequence := range wire.Sequence(20) {
			request := appendAs(user, "s", "job")
			request.Sequence, request.Keep = sequence+1, wire.MaxKeep
			l.expect(wire.OK, request)
		}
	}
	l.commit()
	if ann, bob := len(l.state.Clients.Rows.Get("job@ann").Results), len(l.state.Clients.Rows.Get("job@bob").Results); ann != wire.MinKeep || bob != 20 {
		t.Errorf("ann, who has her share, keeps %d results, and bob keeps %d", ann, bob)
	}
}

func TestAnIDThatIsBeingRetiredNoLongerCounts(t *testing.T) {
	l := limited(t, quota.Quotas{Default: quota.Quota{ClientIDs: 1}})
	id := l.openID("ann")
	l.commit()
	l.expect(wire.OK, &wire.ClientRequest{Owner: "ann", Action: wire.RetireID, Client: id})
	l.openID("ann")
	l.expect(wire.OverQuota, &wire.ClientRequest{Owner: "ann", Action: wire.OpenID})
	l.commit()
	l.expect(wire.OverQuota, &wire.ClientRequest{Owner: "ann", Action: wire.OpenID})
}

func TestAHalfAppliedAppendCountsOnceTowardItsQuota(t *testing.T) {
	limits := roomyLimits()
	limits.Quotas.Default.Streams = 4
	l := newLeader(t, New(wire.Membership{}), limits)
	wide := new(wire.AppendRequest)
	for _, stream := range []string{"a", "b", "c"} {
		wide.Batches = append(wide.Batches, wire.StreamBatch{Stream: stream, Batch: wire.NewBatch(wire.Record{})})
	}
	l.expect(wire.OK, wide)
	frame := wire.SealFrame(wire.FrameHeader{Term: 1, After: l.state.LogID, Entries: l.entries}, l.commands)
	l.state.BeginApplying(frame, 1, func(string) {})
	l.state.ContinueApplying(2, func(string) {})
	l.expect(wire.OK, appendTo("d", "", 0, wire.Record{}))
	l.expect(wire.OverQuota, appendTo("e", "", 0, wire.Record{}))
}

func TestAUserAtItsQuotaAppendsToEachPartitionOfItsTopic(t *testing.T) {
	l := limited(t, quota.Quotas{Default: quota.Quota{Streams: 2}})
	l.expect(wire.OK, &wire.TopicRequest{Owner: "ann", Name: "t", Partitions: 2})
	l.decide(appendAs("ann", "takes-any-room", ""))
	l.commit()
	if result := l.decide(appendAs("ann", wire.PartitionStream("t", 1), "")); result.Code != wire.OK {
		t.Errorf("the first append to its second partition got %v", result.Code)
	}
}

func TestAUserAtItsQuotaConfiguresItsStream(t *testing.T) {
	l := limited(t, quota.Quotas{Default: quota.Quota{Partitions: 1}})
	l.expect(wire.OK, appendAs("ann", "s", ""))
	l.decide(&wire.TopicRequest{Owner: "ann", Name: "takes-any-room", Partitions: 1})
	l.commit()
	request := wire.NewSettingsRequest("s", map[string]string{"retention.ms": "60000"})
	request.Owner = "ann"
	if result := l.decide(request); result.Code != wire.OK {
		t.Errorf("its first setting got %v", result.Code)
	}
}

func TestAUserAtItsQuotaOfStreamsIsGrantedNoMorePartitions(t *testing.T) {
	l := limited(t, quota.Quotas{Default: quota.Quota{Streams: 1}})
	l.expect(wire.OK, &wire.TopicRequest{Owner: "ann", Name: "t", Partitions: 2})
	l.expect(wire.OverQuota, &wire.TopicRequest{Owner: "ann", Name: "t", Action: wire.GrowTopic, Partitions: 3})
	l.expect(wire.OverQuota, appendAs("ann", "another", ""))
}
