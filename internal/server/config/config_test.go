package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const (
	top = `cluster = "00000000000000ab"
id = 1
addr = "localhost:1"
peer = "localhost:2"
data_dir = "data"
`
	members = `[[members]]
id = 2
addr = "b:1"
peer = "b:2"
`
)

func loadText(t *testing.T, text string) (Config, error) {
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestMistakesAreNamed(t *testing.T) {
	for want, text := range map[string]string{
		`line 6: unknown key "retain_gb"`: top + "retain_gb = 1\n" + members,
		`unknown key "archive.path"`:      top + "[archive]\npath = 'x'\n" + members,
		`unknown key "members.port"`:      top + members + "port = 1",
		"line 6":                          top + "retain_mb = 'lots'\n" + members,
		"cluster is missing":              strings.Replace(top, "cluster", "#", 1) + members,
		"data_dir is missing":             strings.Replace(top, "data_dir", "#", 1) + members,
		"peer needs a host:port":          strings.Replace(top, "localhost:2", "a", 1) + members,
		"use bind":                        strings.Replace(top, "localhost:1", "0.0.0.0:1", 1) + members,
		"[[members]], not 0":              top,
		"repeats":                         top + members + members,
		"other addresses":                 top + strings.Replace(members, "id = 2", "id = 1", 1),
		"needs an [archive]":              top + "retain_mb = 8\n" + members,
		"delete_old needs retain_mb":      top + "delete_old = true\n" + members,
		"archive.s3.addressing is":        top + "[archive.s3]\nendpoint = 'http://127.0.0.1:1'\nbucket = 'b'\naddressing = 'dns'\n" + members,
		"not both":                        top + "[archive]\ndir = 'x'\n[archive.s3]\nbucket = 'b'\n" + members,
		"loopback":                        top + "[testing]\nfault_addr = '10.0.0.1:1'\n" + members,
	} {
		if _, err := loadText(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want it to say %s", err, want)
		}
	}
}

func TestListeningBeyondLoopbackNeedsSecurityOrConsent(t *testing.T) {
	const secure = "[security]\nca = 'a'\ncert = 'b'\nkey = 'c'\nusers = 'd'\n"
	public := strings.ReplaceAll(top, "localhost", "10.0.0.1")
	for _, text := range []string{
		public, strings.Replace(top, "localhost:2", "a:2", 1), top + "kafka = '10.0.0.1:3'\n", top + "http = 'a:4'\n",
		top + "bind = '0.0.0.0'\n", top + "bind = '::'\n",
	} {
		for more, allowed := range map[string]bool{"": false, "insecure = true\n": true, secure: true, "insecure = true\n" + secure: false} {
			if _, err := loadText(t, text+more+members); (err == nil) != allowed {
				t.Errorf("got %v for:\n%s", err, text+more)
			}
		}
	}
	for _, text := range []string{top, strings.ReplaceAll(top, "localhost", "[::1]"), public + "bind = '127.0.0.1'\n"} {
		if _, err := loadText(t, text+members); err != nil {
			t.Errorf("got %v for:\n%s", err, text)
		}
	}
}

func TestSegmentsFollowRetention(t *testing.T) {
	for _, example := range []struct{ retain, segment, want int64 }{
		{0, 0, 64}, {3, 0, 1}, {32, 0, 4}, {2 << 20, 0, 64}, {32, 16, 16},
	} {
		limits := Config{RetainMB: example.retain, SegmentMB: example.segment}.Replica().Limits
		if int64(limits.SegmentBytes) != example.want*mebibyte {
			t.Errorf("%+v: got %d bytes", example, limits.SegmentBytes)
		}
	}
}

// The example in the reference must load, and survive being saved.
func TestDocumentedExample(t *testing.T) {
	page, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```toml\n")
	example, _, _ = strings.Cut(example, "```")
	loaded, err := loadText(t, example)
	if err != nil || !loaded.DirectIO {
		t.Fatalf("got %+v, %v", loaded, err)
	}
	loaded.DirectIO = false
	path := filepath.Join(loaded.Dir, "saved.toml")
	if err := loaded.Save(path); err != nil {
		t.Fatal(err)
	}
	if again, err := Load(path); err != nil || !reflect.DeepEqual(again, loaded) {
		t.Errorf("got %+v, %v, want %+v", again, err, loaded)
	}
}
