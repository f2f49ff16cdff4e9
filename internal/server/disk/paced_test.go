package disk

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"
)

// Only a least time is asserted, which no busy machine can break.
func TestAPacedWriteIsWholeAndIsSpreadOut(t *testing.T) {
	d := openDisk(t, t.TempDir(), true)
	data := make([]byte, 8<<20)
	rand.NewChaCha8([32]byte{}).Read(data)
	must(t, d.Allocate("checkpoint", int64(len(data))))
	began := time.Now()
	must(t, d.Paced().Write("checkpoint", 0, data[:100], data[100:]))
	if took, least := time.Since(began), time.Duration(len(data))*time.Second/leastPacedRate/2; took < least {
		t.Errorf("the write took %v, and should take at least %v", took, least)
	}
	written, err := d.Read("checkpoint", 0, len(data))
	must(t, err)
	if !bytes.Equal(written, data) {
		t.Error("the file does not hold what was written")
	}
}
