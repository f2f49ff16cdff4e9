package test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// editKeepingCRCs changes a value in an archived segment. Adding the CRC-32C polynomial to any bytes leaves every CRC
// that covers them as it was.
func (c cluster) editKeepingCRCs(segment wire.Segment) {
	c.t.Helper()
	settings := c.Node(1).Config
	path := filepath.Join(settings.Archive.Dir, settings.Cluster.String(), store.SegmentName(segment))
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(c.Node(1).ConfigPath), path)
	}
	object, err := os.ReadFile(path)
	must(c.t, err)
	at := bytes.Index(object, []byte("xxxxxxxx"))
	for i, bits := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} {
		object[at+i] ^= bits
	}
	must(c.t, os.WriteFile(path, object, 0o600))
}

// The edit lies some megabytes into the log, so each HTTP read has sent its 200 by the time that it meets it.
func TestAReadThatMeetsAnEditedArchiveNeverEndsCleanly(t *testing.T) {
	const edited, count = 9, 200
	c := startCluster(t, retainLittle)
	for from := 1; from <= count; from += 5 { // In small frames, and so in segments of about 1 MiB.
		c.appendLines(from, from+4).done()
	}
	for _, node := range c.Nodes() {
		eventually(t, "the segment's file is gone", func() bool {
			_, err := os.Stat(filepath.Join(node.Config.DataDir, store.SegmentName(edited)))
			return os.IsNotExist(err)
		})
	}
	c.editKeepingCRCs(edited)
	c.Kill() // Which empties the caches.
	c.start(c.Nodes()...)
	node := c.leader()

	// Each read is tried again until its timeout, so they all run at once.
	var reads sync.WaitGroup
	defer reads.Wait()
	get := func(path string, check func(body string, broken error)) {
		request, err := http.NewRequestWithContext(patient(t), "GET", urlOf(node, path), nil)
		must(t, err)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		reads.Go(func() {
			defer response.Body.Close()
			data, broken := io.ReadAll(response.Body)
			if response.StatusCode != http.StatusOK || len(data) == 0 {
				t.Errorf("%s gave %s and %d bytes before it met the edit", path, response.Status, len(data))
			}
			check(string(data), broken)
		})
	}
	for _, query := range []string{"text=true", "text=true&stream=s", "text=true&limit=199", "stream=s", "until=199"} {
		get("/v1/read?"+query, func(body string, broken error) {
			if broken == nil {
				t.Errorf("%s: a part of the log, %d bytes, ended as if it were the whole", query, len(body))
			}
			if strings.Contains(query, "text") && !strings.HasPrefix(lines(1, count), body) {
				t.Errorf("%s: the edited entry was served", query)
			}
		})
	}
	get("/v1/follow", func(body string, _ error) {
		if !strings.Contains(body, "event: problem") {
			t.Error("a follow ended without saying why")
		}
	})
	if said := c.command("", "verify"); strings.Contains(said.out, "agree on entries 0 to 199") {
		t.Errorf("verify printed:\n%s", said.out)
	}
}
