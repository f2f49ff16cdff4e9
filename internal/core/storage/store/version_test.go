package store

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

// foundedAtVersion2 is the manifest that `tideline found` wrote at a6f969f.
const foundedAtVersion2 = "544944454c494e4522f6696e0200000041000000018deafe9cb7e2b98fab010186a5dcead9e9df81ae01" +
	"00000000010000000000000000000166cab59afa0e0000"

// A program that knows version 2 refuses any other. But it takes a version 2 with more fields for no manifest at all,
// and so starts an empty log over the directory.
func TestAManifestOfVersion2IsReadAndWrittenAsALaterVersion(t *testing.T) {
	block := make([]byte, wire.BlockBytes)
	if _, err := hex.Decode(block, []byte(foundedAtVersion2)); err != nil {
		t.Fatal(err)
	}
	m, err := parseManifest(block)
	if err != nil || m.Cluster != 0xab1ee713739fb50d || m.Node != 1 {
		t.Fatalf("got %+v, %v", m, err)
	}
	m.AnchorID = 1
	if version := binary.LittleEndian.Uint32(blockOf(m)[12:]); version <= 2 {
		t.Errorf("a manifest with fields that version 2 lacks is written as version %d", version)
	}
}

// everyBlock is a disk on which each block has the same bytes.
type everyBlock struct {
	Disk
	block []byte
}

func (d everyBlock) Read(string, int64, int) ([]byte, error) { return d.block, nil }

func TestAWholeManifestWithUnknownFieldsIsRefusedAndNotTakenForNone(t *testing.T) {
	block := blockOf(&Manifest{AnchorID: 1})
	longer := binary.LittleEndian.Uint32(block[16:]) + 1
	binary.LittleEndian.PutUint32(block[16:], longer)
	binary.LittleEndian.PutUint32(block[8:], wire.Checksum(block[12:longer]))
	if m, err := readManifest(everyBlock{block: block}); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("got %+v, %v", m, err)
	}
}

// version3 is the manifest of a disk in term 6, whose log ends in term 4.
func version3(t *testing.T) *Manifest {
	old := &Manifest{Floor: wire.LogID{Term: 4, End: 100}}
	old.Hard.Term = 6
	block := blockOf(old)
	length := uint32(manifestHeaderBytes)
	for wire.UnmarshalVersion(block[manifestHeaderBytes:length], 3, new(Manifest)) != nil {
		length++ // Version 3 left out the later fields if all were zero.
	}
	binary.LittleEndian.PutUint32(block[12:], 3)
	binary.LittleEndian.PutUint32(block[16:], length)
	binary.LittleEndian.PutUint32(block[8:], wire.Checksum(block[12:length]))
	m, err := parseManifest(block)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// 373dcb2 may have stopped just after a leader of term 6 cut off a frame that is in its anchor.
func TestAManifestOfVersion3MayHaveBeenCutInAnyEarlierTerm(t *testing.T) {
	bug := knownbug.Expect(t, "L25")
	if (Anchor{Held: wire.LogID{Term: 5, End: 800}}).Accuses(version3(t)) {
		bug.Errorf("an intact disk counts as lost")
	}
}

// Or the disk was imaged in a term that nobody else heard of, and the replica then rebuilt by a leader of term 5.
func TestALaterTermExcusesNoManifestOfVersion3(t *testing.T) {
	m := version3(t)
	next, err := parseManifest(blockOf(m))
	if err != nil {
		t.Fatal(err)
	}
	for held, want := range map[wire.LogID]bool{m.Floor: false, {Term: 5, End: 800}: true, {Term: 6, End: 800}: true} {
		if anchor := (Anchor{Held: held}); anchor.Accuses(m) != want || anchor.Accuses(next) != want {
			t.Errorf("an anchor at %v accuses it: %t, and the next manifest: %t", held, anchor.Accuses(m), anchor.Accuses(next))
		}
	}
}
