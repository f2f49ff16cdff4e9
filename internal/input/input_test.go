package input

import (
	"io"
	"strings"
	"testing"

	"tideline/internal/check/knownbug"
)

func TestUTF16MayHoldTheReplacementCharacter(t *testing.T) {
	bug := knownbug.Expect(t, "adopter-8")
	reader, err := Text(strings.NewReader("\xff\xfea\x00\xfd\xffb\x00"), "")
	if err != nil {
		t.Fatal(err)
	}
	if text, err := io.ReadAll(reader); err != nil {
		bug.Errorf("after %q: %v", text, err)
	} else if string(text) != "a\ufffdb" {
		t.Errorf("it was read as %q", text)
	}
}
