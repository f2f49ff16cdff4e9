package anchor

import (
	"bytes"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

func TestTheArchiveIsNotGivenTheProofKey(t *testing.T) {
	key := wire.ProofKey([]byte("0123456789abcdef"))
	keys := wire.ProofKeys{Current: key}.Replaced(wire.ProofKey{1}, 1)
	saved := record{serial: 1, anchor: store.Anchor{ID: 7, ProofKeys: keys, KeyGeneration: 2}}
	if read, whole := decode(saved.encode(), saved.owner); !whole || read != saved {
		t.Errorf("the file gives back %+v", read)
	}
	if sealed, err := seal(saved, nil); err != nil || bytes.Contains(sealed, key[:]) || bytes.Contains(sealed, keys.Current[:]) {
		t.Error("the archive's copy has the key")
	}
}

func TestAnAnchorWithTheMostKeysFitsItsBlock(t *testing.T) {
	const mostOtherBytes = 512
	var saved record
	for removals := range uint32(wire.FirstRelay) {
		saved.anchor.ProofKeys = saved.anchor.ProofKeys.Replaced(wire.ProofKey{1}, removals)
	}
	saved.serial = 1
	if size := len(saved.encode()); size > wire.BlockBytes-mostOtherBytes {
		t.Errorf("it has %d bytes", size)
	}
	if read, whole := decode(saved.encode(), saved.owner); !whole || read != saved {
		t.Errorf("the file gives back %+v", read)
	}
}
