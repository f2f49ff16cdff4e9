package store

import (
	"encoding/binary"
	"math"
	"reflect"
	"testing"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// oneBlock is a disk that remembers only the last block written to it.
type oneBlock struct {
	Disk
	block []byte
}

func (d *oneBlock) Sync(string) error { return nil }

func (d *oneBlock) Write(_ string, _ int64, parts ...[]byte) error {
	d.block = parts[0]
	return nil
}

func blockOf(m *Manifest) []byte {
	var disk oneBlock
	_ = m.write(&disk)
	return disk.block
}

func largestManifest() *Manifest {
	const most = math.MaxUint64
	mark := wire.LogID{Term: most, End: most}
	m := &Manifest{
		Format: wire.NewestFormat, Generation: most, Cluster: most, Node: math.MaxUint32, Identity: most, Salt: most,
		Hard:  raft.HardState{Term: most, Vote: math.MaxUint32, Standing: wire.Proven, Reached: mark},
		Floor: mark, Cut: most, Commit: most, Checkpoint: Checkpoint{mark, 1, most, math.MaxUint32, extent{most, most}}, First: math.MaxUint32,
	}
	for range MaxRanges {
		m.Missing = append(m.Missing, Range{most, most})
	}
	for range 4 * wire.MaxMembers {
		m.Sightings = append(m.Sightings, wire.Sighting{Node: math.MaxUint32, Reached: mark})
	}
	m.JoinedAt = most
	m.Key, m.AnchorID, m.GenerationFile, m.Hard.Held = most, most, most, mark
	m.CutFrom = mark
	m.Committed = wire.Tip{LogID: mark, Digest: wire.Digest128{0: 1, 15: 1}}
	m.Doubted, m.SureTo = m.Missing[:MaxDoubted], most
	m.KeyGeneration = math.MaxUint32
	m.Skipped = m.Missing[:MaxSkipped]
	m.Evidence = wire.LogSummary{Last: mark, Commit: mark}
	for range 16 {
		m.Evidence.TermStarts = append(m.Evidence.TermStarts, wire.TermStart{Cluster: most, Term: most, Start: most})
	}
	return m
}

// A relay keeps a proof, and has no sightings or evidence.
func TestTheLargestManifestOfARelayFitsItsBlock(t *testing.T) {
	m := largestManifest()
	m.Sightings, m.Evidence = nil, wire.LogSummary{}
	m.Proof = wire.CommitProof(make([]byte, wire.MaxCommitProofBytes))
	if got, err := parseManifest(blockOf(m)); err != nil || !reflect.DeepEqual(got, m) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestTheLargestManifestFitsItsBlock(t *testing.T) {
	if got, err := parseManifest(blockOf(largestManifest())); err != nil || !reflect.DeepEqual(got, largestManifest()) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// The checksum is made right, so that the fuzzer gets past it.
func FuzzManifest(f *testing.F) {
	f.Add(blockOf(largestManifest()))
	f.Add(blockOf(new(Manifest))[:64])
	f.Fuzz(func(t *testing.T, data []byte) {
		block := make([]byte, wire.BlockBytes)
		copy(block, data)
		if length := binary.LittleEndian.Uint32(block[16:]); length >= 12 && length <= wire.BlockBytes {
			binary.LittleEndian.PutUint32(block[8:], wire.Checksum(block[12:length]))
		}
		if m, err := parseManifest(block); err == nil {
			if again, err := parseManifest(blockOf(m)); err != nil || !reflect.DeepEqual(again, m) {
				t.Errorf("%+v came back as %+v, %v", m, again, err)
			}
		}
	})
}

func FuzzSegment(f *testing.F) {
	first := wire.SealFrame(wire.FrameHeader{Term: 1}, nil)
	second := wire.SealFrame(wire.FrameHeader{Term: 1, After: first.LogID()}, nil)
	var segment []byte
	for _, part := range slotParts([]wire.Frame{first, second}, unsigned) {
		segment = append(segment, part...)
	}
	f.Add(segment, uint16(1))
	f.Add(segment[:wire.BlockBytes+100], uint16(9000))
	f.Fuzz(func(t *testing.T, data []byte, maxBytes uint16) {
		read := Medium(func(at wire.Position, length int) ([]byte, error) {
			return data[min(len(data), int(at)):min(len(data), int(at)+length)], nil
		})
		frames, err := read.Frames(wire.History{{Term: 1}}, WholeSegment(0), 1+int(maxBytes))
		if len(frames) == 0 && err == nil {
			t.Error("a scan must make progress or fail")
		}
		for i, frame := range frames {
			if i > 0 && frame.Start() != frames[i-1].End() {
				t.Errorf("frame %d does not follow the last", i)
			}
		}
	})
}

func TestTheLargestManifestWithATestimonyFitsItsBlock(t *testing.T) {
	m := largestManifest()
	m.Evidence, m.Testimony = wire.LogSummary{}, wire.CommitProof(make([]byte, 512))
	if got, err := parseManifest(blockOf(m)); err != nil || !reflect.DeepEqual(got, m) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAManifestWithNoRoomForALongTestimonyKeepsItsEvidence(t *testing.T) {
	var keys wire.ProofKeys
	for removals := range uint32(wire.MaxFormerKeys + 1) {
		keys = keys.Replaced(wire.ProofKey{1}, removals)
	}
	m, want := largestManifest(), largestManifest()
	m.Evidence, m.Testimony = wire.LogSummary{}, keys.Prove(1, &want.Evidence, wire.Digest128{1})
	want.Evidence = m.Testimony.LogSummary()
	if got, err := parseManifest(blockOf(m)); err != nil || !reflect.DeepEqual(got, want) || got.Evidence.Commit.End == 0 {
		t.Errorf("got %+v, %v", got, err)
	}
}
