package rescue

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// The entries have no keys, so all must stay.
func TestCompactionKeepsALossKnownAndHidesNothingElse(t *testing.T) {
	for seed := range 2 * *lossSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newErasingSite(t, 2+int(seed%3))
			fates := s.loseSome(rand.New(rand.NewPCG(seed/2, 0)))
			if seed%2 == 1 && !s.erases(fates, "b", 0, 2) {
				t.Fatal("the first erasure does not end")
			}
			s.write(wire.NewSettingsRequest("a", map[string]string{"cleanup.policy": "compact"}))
			must(t, s.Wait(30*time.Second))
			if log := s.Members[0].State(); log.Base("a").Tree.End.Offset != log.EndOffset("a") {
				t.Fatalf("it is compacted up to offset %d of %d", log.Base("a").Tree.End.Offset, log.EndOffset("a"))
			}
			if s.requireFates(fates); !s.erases(fates, "c", 0, 2) {
				t.Fatal("the erasure does not end")
			}
			s.requireFates(fates)
		})
	}
}

// harmPacks damages some packs of a stream's latest pass, and returns the values that they had of the table.
func (s *site) harmPacks(stream string, isLost func(*wire.Pack) bool) (lost [][]byte) {
	for _, frame := range s.lastPacksOf(stream) {
		must(s.T, frame.Commands(func(command wire.Command) {
			if pack, isPack := command.(*wire.Pack); isPack && len(pack.Data) > 0 && isLost(pack) {
				for _, at := range []int{pack.DataAt, pack.BlockAt} {
					s.disks[0].FlipBit(store.SegmentName(frame.Start().Segment()), frame.Address().Within()+int64(at), 0)
				}
				must(s.T, packs.Batches(pack, func(d wire.Delivery) {
					if d.Stream == "table" {
						lost = append(lost, valuesOf([]wire.Delivery{d})...)
					}
				}))
			}
		}))
	}
	return lost
}

func TestCleaningPassesPacksThatWereGivenUpAndKeepsTheOthers(t *testing.T) {
	for name, isLost := range map[string]func(*wire.Pack) bool{
		"a pack":                      func(p *wire.Pack) bool { return p.Number == 5 },
		"a block":                     func(p *wire.Pack) bool { return len(p.Block) > 0 },
		"a block and packs before it": func(p *wire.Pack) bool { return len(p.Block) > 0 || p.Number%5 == 0 || p.Number%16 < 2 },
	} {
		for _, isCompacted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", compacted: ", isCompacted), func(t *testing.T) {
				s, latest := newTableSite(t, 1)
				want := slices.Clone(s.values[len(s.values)-tableRecords:])
				if isCompacted {
					s.requireCompacts(latest)
				}
				if !s.erases(nil, "s", 0, 1) {
					t.Fatal("the first erasure does not end")
				}
				s.fill()
				s.die(1, 2, 3, 4)
				lost := s.harmPacks("", isLost)
				if isCompacted {
					want, lost = latest, s.harmPacks("table", isLost)
				}
				want = slices.DeleteFunc(want, func(value []byte) bool { return bytes.Contains(slices.Concat(lost...), value) })
				if s.giveUpWhatIsLost(); !s.erases(nil, "s", 1, 2) {
					t.Fatal("the erasure does not end")
				}
				request := wire.ReadRequest{Streams: []string{"table"}, Origin: wire.FromOldest, Credit: 1 << 20}
				if _, err := s.ReadWith(s.Members[1], request); err == nil || !strings.Contains(err.Error(), "given up") {
					t.Errorf("%d values are lost, and a read gave %v", len(lost), err)
				}
				request.SkipGivenUp = true
				if batches, err := s.ReadWith(s.Members[1], request); err != nil || !slices.EqualFunc(valuesOf(batches), want, bytes.Equal) {
					t.Errorf("the topic has %q, and should have %q: %v", valuesOf(batches), want, err)
				}
			})
		}
	}
}
