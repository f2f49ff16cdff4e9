package input

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileIsReadAlikeHoweverItWasSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "saved")
	for saved, isReadable := range map[string]bool{
		"é1": true, "\ufeffé1": true, "\xff\xfe\xe9\x001\x00": true, "\xfe\xff\x00\xe9\x001": true, "\xe9\x001\x00": false,
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		text, err := ReadFile(path)
		if isReadable && string(text) != "é1" || !isReadable && (err == nil || !strings.Contains(err.Error(), "UTF-16")) {
			t.Errorf("%q was read as %q, %v", saved, text, err)
		}
	}
}

func TestAMistakeInTOMLIsNamed(t *testing.T) {
	type number uint16
	for text, want := range map[string]string{
		"id\u00a0= 1":       "U+00A0, a no-break",
		"id =\u00a01":       "U+00A0, a no-break",
		"\u200bid = 1":      "invisible character U+200B",
		"name = “a”":        "straight quotes",
		"name = '\xe9'":     "not UTF-8",
		"id = 1\rname = ''": "CR alone",
		`id = "1"`:          "id cannot be text: write a number without quotes",
		"id = 1.5":          "a whole number",
		"name = 1":          "text in quotes",
		"on = 'true'":       "true or false",
		"hosts = 'a'":       "a list in square brackets",
		"di = 1":            `unknown key "di"`,
		"id =":              "toml: ",
	} {
		var into struct {
			ID    number
			Name  string
			On    bool
			Hosts []string
		}
		err := DecodeTOML([]byte("# A comment.\n"+text), &into)
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
