package anchor

import (
	"bytes"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

func TestTheArchiveIsNotGivenTheProofKey(t *testing.T) {
	key := wire.ProofKey([]byte("0123456789abcdef"))
	saved := record{serial: 1, anchor: store.Anchor{ID: 7, ProofKey: key, KeyGeneration: 2}}
	if read, whole := decode(saved.encode(), saved.owner); !whole || read != saved {
		t.Errorf("the file gives back %+v", read)
	}
	if bytes.Contains(seal(saved), key[:]) {
		t.Error("the archive's copy has the key")
	}
}
