package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// lossModel is a trio, and which stream has each index of its log.
type lossModel struct {
	*trio
	t       *testing.T
	streams []string
	isLost  map[int]bool
}

func newLossModel(t *testing.T, retainedSegments int64) *lossModel {
	c := newTrio(t, nil)
	for i := range c.configs {
		c.configs[i].Timing.CleanPause, c.configs[i].Limits.IndexFanout, c.configs[i].Limits.PackBytes = time.Second, 4, wire.BlockBytes
	}
	if retainedSegments > 0 {
		c.retain(retainedSegments, true, 0, 1, 2)
	}
	c.restart(0, 1, 2)
	return &lossModel{trio: c, t: t, isLost: map[int]bool{}}
}

func (m *lossModel) append(valueBytes int, streams ...string) {
	for part := range slices.Chunk(streams, 40) {
		request := new(wire.AppendRequest)
		for _, stream := range part {
			request.Batches = append(request.Batches, lockstep.Append("", 0, stream, make([]byte, valueBytes)).Batches...)
		}
		_, err := m.Write(request)
		check(m.t, err)
	}
	m.streams = append(m.streams, streams...)
}

// expect requires a read to the end to fail if and only if it has lost an entry. One with an end may fail needlessly, if it says so.
func (m *lossModel) expect(request wire.ReadRequest) (isUnsure bool) {
	m.t.Helper()
	var want, got []int
	hasLost := false
	for index := int(request.From); index < len(m.streams) && (request.Until == 0 || index < int(request.Until)); index++ {
		if stream := m.streams[index]; request.Filter.Takes(stream) && (request.Streams == nil || stream == request.Streams[0]) {
			if hasLost = hasLost || m.isLost[index]; !hasLost {
				want = append(want, index)
			}
		}
	}
	request.Credit = 1 << 30
	batches, err := m.ReadWith(m.Members[0], request)
	for _, batch := range batches {
		got = append(got, int(batch.Index))
	}
	isGone := err != nil && strings.HasPrefix(err.Error(), wire.Gone.String())
	isUnsure = isGone && strings.Contains(err.Error(), "cannot tell")
	switch {
	case err != nil && !isGone, len(got) > len(want), !slices.Equal(got, want[:len(got)]), err == nil && (hasLost || len(got) < len(want)):
	case isGone && !hasLost && !isUnsure, isUnsure && request.Until == 0:
	default:
		return isUnsure
	}
	m.t.Fatalf("%+v gave %v for %v, and has lost an entry: %v: %v", request, got, want, hasLost, err)
	return false
}

func customers(count int, suffix string) (streams []string) {
	for i := range count {
		streams = append(streams, fmt.Sprintf("customer/%03d/%s", i, suffix))
	}
	return streams
}

func TestAGapOfVeryManyStreamsConcernsNoOther(t *testing.T) {
	t.Parallel()
	const count = 400 // A pack has room for the names of about 140.
	m, carts := newLossModel(t, 0), customers(count, "cart")
	for range 3 {
		m.append(1, carts...)
		m.append(1, "customer/007/orders", "customer/399/orders", "erased")
	}
	for _, cart := range carts {
		m.mustWrite(func() wire.Write { return &wire.TopicRequest{Action: wire.TrimStream, Name: cart, Before: 2} })
	}
	m.mustWrite(func() wire.Write {
		return &wire.TopicRequest{Action: wire.TrimStream, Name: "customer/399/orders", Before: 1}
	})
	const round = count + 3
	for index := range 2 * round {
		m.isLost[index] = index%round < count || index == count+1
	}
	for offset := range wire.Offset(2) { // The second collection copies the first one's losses.
		m.mustWrite(func() wire.Write {
			return &wire.TopicRequest{Action: wire.EraseStream, Name: "erased", Ranges: wire.OffsetRanges{{From: offset, Until: offset + 1}}}
		})
		m.isLost[int(offset)*round+count+2] = true
		check(t, m.Wait(30*time.Second))
		filters := []wire.Filter{{}, {Prefix: "customer/007/o"}, {Prefix: "customer/399/o"}, {Prefix: "customer/007/"}, {Prefix: "customer/1"}, {Prefix: "er"}}
		for shard := range uint8(4) {
			filters = append(filters, wire.Filter{Shard: shard, Shards: 64})
		}
		for _, from := range []uint64{0, 8, 250, count, count + 2, round + 8, round + 250, 2*round - 4, 2 * round} {
			for _, until := range []wire.Index{0, wire.Index(from + 1), wire.Index(from + 100)} {
				for _, filter := range filters {
					m.expect(wire.ReadRequest{Filter: filter, From: from, Until: until})
				}
				m.expect(wire.ReadRequest{Streams: carts[300:301], From: from, Until: until})
			}
		}
	}
}

func TestDeleteOldStopsAPrefixOnlyForItsOwnEntries(t *testing.T) {
	t.Parallel()
	m := newLossModel(t, 12)
	m.append(1, customers(300, "cart")...) // They fill more than a page of an inquiry.
	m.append(1, slices.Repeat([]string{"alerts"}, 9)...)
	lostUntil := len(m.streams)
	for index := range lostUntil {
		m.isLost[index] = true
	}
	for range 200 {
		m.append(1000, "filler")
	}
	check(t, m.Wait(20*time.Second))
	m.append(1, "customer/299/cart", "alerts", "customer/000/cart")
	if _, err := m.ReadWith(m.Members[0], wire.ReadRequest{From: uint64(lostUntil), Credit: 1 << 30}); err == nil {
		t.Fatal("the rule has deleted too little")
	}
	for _, from := range []uint64{0, 1, 299, 300, uint64(lostUntil - 1), uint64(lostUntil)} {
		for _, until := range []wire.Index{0, wire.Index(from + 1)} {
			for _, prefix := range []string{"customer/", "customer/000", "alerts", "none"} {
				m.expect(wire.ReadRequest{Filter: wire.Filter{Prefix: prefix}, From: from, Until: until})
			}
			m.expect(wire.ReadRequest{Streams: []string{"alerts"}, From: from, Until: until})
		}
	}
}
