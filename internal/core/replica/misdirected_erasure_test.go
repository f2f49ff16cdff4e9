package replica_test

import (
	"bytes"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// eraseAfterMisdirection copies an erased entry's block into the newest segment or a later one, as its collection begins or ends.
// It names the files that have the entry once the erasure has ended.
func eraseAfterMisdirection(t *testing.T, collected uint64, ahead wire.Segment, offset int64) (holders []string) {
	secret := []byte("a secret that must go")
	c := newTrio(t, disk.NewArchive(1))
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes = 1 << 20
	}
	c.restart(0, 1, 2)
	check(t, c.Wait(3*time.Second))
	c.do(t, lockstep.Append("", 0, "kept", []byte("kept")))
	c.do(t, lockstep.Append("", 0, "mail", secret))
	d, m := c.disks[2], c.Members[2]
	find := func(name string) int64 { return int64(bytes.Index(d.Visible(name, 0, int(d.Size(name))), secret)) }
	check(t, c.Wait(10*time.Millisecond))
	old := m.Status().Commit.Segment()
	c.do(t, &wire.TopicRequest{Action: wire.TrimStream, Name: "mail", Before: 1})
	c.do(t, &wire.TopicRequest{Action: wire.EraseStream, Name: "mail"})
	check(t, c.Until(func() bool {
		s := m.Status()
		return s.Commit.Segment() > old && s.Commit.Within() > 0 && s.Erasures.Collected == collected
	}))
	victim := store.SegmentName(m.Status().Commit.Segment() + ahead)
	d.Misdirect(victim, offset, store.SegmentName(old), find(store.SegmentName(old)))
	if find(victim) < 0 {
		t.Fatal("the entry was not copied")
	}
	check(t, c.Until(func() bool { return m.Status().Erasures.Erased == 1 }))
	for _, name := range d.Names() {
		if find(name) >= 0 {
			holders = append(holders, name)
		}
	}
	return holders
}

func TestAnErasureRemovesABlockThatWasMisdirectedOverAFrame(t *testing.T) {
	t.Parallel()
	for collected := range uint64(2) {
		if holders := eraseAfterMisdirection(t, collected, 0, 0); holders != nil {
			t.Errorf("after %d collections: the erased entry is still in %v", collected, holders)
		}
	}
}

func TestAnErasureRemovesABlockThatWasMisdirectedBeyondTheFrames(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "seeds-1728")
	if holders := eraseAfterMisdirection(t, 1, 2, 250*wire.BlockBytes); holders != nil {
		bug.Errorf("the erased entry is still in %v", holders)
	}
}
