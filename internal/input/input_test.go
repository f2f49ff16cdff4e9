package input

import (
	"io"
	"strings"
	"testing"
)

func TestUTF16MayHoldTheReplacementCharacter(t *testing.T) {
	for _, c := range []struct{ source, charset, want string }{
		{"\xff\xfea\x00\xfd\xffb\x00", "", "a\ufffdb"},
		{"\xff\xfd\x00b", "UTF-16", "\ufffdb"},
		{"\xfd\xff", "UTF-16LE", "\ufffd"},
		{"\x00\x00\xfe\xff\x00\x00\xff\xfd", "", "\ufffd"},
		{"\x84\x31\xa4\x37", "GB18030", "\ufffd"},
		{"\xff\xfe\xfd\xff\x00\xd8b\x00", "", ""},   // Half a pair, beside a real one.
		{"\xff\xfea\xfd\xffb\x00\xd8b\x00", "", ""}, // Beside two characters whose bytes spell one.
	} {
		reader, err := Text(strings.NewReader(c.source), c.charset)
		if err != nil {
			t.Fatal(err)
		}
		if text, err := io.ReadAll(reader); (err != nil) != (c.want == "") || err == nil && string(text) != c.want {
			t.Errorf("%q was read as %q: %v", c.source, text, err)
		}
	}
}
