package archive

import (
	"bytes"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func serveBucket(t *testing.T, handler http.Handler) *config.S3 {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &config.S3{Endpoint: server.URL, Region: "here", Bucket: "log", Prefix: "/pre/", AccessKey: "a", SecretKey: "s"}
}

func TestArchivesKeepTheContract(t *testing.T) {
	backend := s3mem.New()
	must(t, backend.CreateBucket("log"))
	for name, settings := range map[string]config.Archive{
		"directory": {Dir: t.TempDir()},
		"s3":        {S3: serveBucket(t, gofakes3.New(backend).Server())},
	} {
		t.Run(name, func(t *testing.T) {
			archive, err := Open(settings, disk.ObjectsBeside(t.TempDir(), new(disk.Scheduler).Lane(disk.Archiving)))
			must(t, err)
			checkReads(t, archive)
			checkListing(t, archive)
			checkCreate(t, archive)
		})
	}
}

func checkReads(t *testing.T, archive store.Archive) {
	if _, err := archive.Get("c/one", 0, 1); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("got %v for a missing object", err)
	}
	for _, object := range [][]byte{bytes.Repeat([]byte("replaced"), 1<<18), []byte("0123456789")} {
		must(t, archive.Put("c/one", object))
		for _, span := range [][2]int{{0, 1}, {0, 0}, {3, 4}, {8, 100}, {10, 1}, {1 << 22, 1}, {0, math.MaxInt}} {
			rest := object[min(span[0], len(object)):]
			got, err := archive.Get("c/one", int64(span[0]), span[1])
			if err != nil || !bytes.Equal(got, rest[:min(span[1], len(rest))]) {
				t.Errorf("reading %v of %d bytes: got %d, %v", span, len(object), len(got), err)
			}
		}
	}
}

func checkListing(t *testing.T, archive store.Archive) {
	const c, d, sub = "000000000000000c/", "000000000000000d/", "000000000000000e"
	for _, name := range []string{c + sub + "/deep", c + sub + ".x", c + "one", d + "one"} {
		must(t, archive.Put(name, []byte("x")))
	}
	for prefix, want := range map[string][]string{
		"":       {c + sub + ".x", c + sub + "/deep", c + "one", d + "one"},
		c + "00": {c + sub + ".x", c + sub + "/deep"},
		d:        {d + "one"},
		"none/":  nil,
	} {
		if got, err := archive.List(prefix); err != nil || !slices.Equal(got, want) {
			t.Errorf("listing %q: got %v, %v", prefix, got, err)
		}
	}
}

// An archive that is down must not look like one that is empty.
func checkDown(t *testing.T, archive store.Archive) {
	_, getErr := archive.Get("a/b", 0, 1)
	_, listErr := archive.List("a/")
	for _, err := range []error{getErr, listErr, archive.Put("a/b", []byte("x"))} {
		if err == nil || errors.Is(err, store.ErrNotFound) {
			t.Errorf("got %v", err)
		}
	}
}

func TestUnmountedDirectoryIsDown(t *testing.T) {
	root := filepath.Join(t.TempDir(), "unmounted")
	checkDown(t, directory{root: root})
	if _, err := os.Stat(root); err == nil {
		t.Error("the root was created")
	}
}

func TestSilentBucketIsDown(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	settings := serveBucket(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-release }))
	archive, err := openBucket(*settings, patience(20*time.Millisecond))
	must(t, err)
	checkDown(t, archive)
}

type hung chan struct{}

func (h hung) Create(string, []byte) error { return h.Put("") }

func (h hung) Sync(string) error { return h.Put("") }

func (h hung) Put(string, ...[]byte) error            { <-h; return nil }
func (h hung) Get(string, int64, int) ([]byte, error) { <-h; return nil, nil }
func (h hung) List(string) ([]string, error)          { <-h; return nil, nil }

func (h hung) Remove(string) error { return h.Put("") }

func (h hung) ListAfter(prefix, _ string, _ int) ([]string, error) { return h.List(prefix) }

func (h hung) ListRemains(prefix, _ string, _ int) ([]string, error) { return h.List(prefix) }

func (h hung) PutChecked(string, func() error, ...[]byte) error { return h.Put("") }

func (h hung) ShredOlder(string) error { return h.Put("") }

func (h hung) Shred(string) error { return h.Put("") }

func (h hung) listFirst(prefix, _ string, _ int, _ func()) ([]string, error) { return h.List(prefix) }

func TestHungFileSystemIsDown(t *testing.T) {
	system := make(hung)
	defer close(system)
	archive := withTimeouts(system, patience(time.Millisecond))
	for range maxCalls / 2 {
		checkDown(t, archive)
	}
}
