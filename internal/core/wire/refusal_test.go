package wire

import (
	"bytes"
	"testing"
)

func TestVersionSixCanReadWhyItIsRefused(t *testing.T) {
	var c Codec
	(&Result{Code: Invalid, Detail: "why"}).Fields(&c)
	want := []byte{0, byte(Invalid), 0, 0, 0, 0, 0, 0, 3, 'w', 'h', 'y', 0, 0, 0, 0}
	if !bytes.Equal(c.data, want) {
		t.Errorf("the refusal is %v, and version 6 needs %v", c.data, want)
	}
}
