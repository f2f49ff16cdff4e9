package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// replaceWhileDown kills a cluster of one replica, and has a successor lead until it has a pulse.
func (c cluster) replaceWhileDown(hasPulse func(wire.ClusterID) bool) salvaged {
	c.Kill()
	heir := localtest.Get(c.AddNode())(c.t)
	heir.Config.Members = []config.Member{heir.Config.Member}
	must(c.t, heir.Config.Save(heir.ConfigPath))
	restored := c.salvage(heir, "restore")
	c.refound(restored, heir)
	until(c.t, heir, "has a pulse", func(*wire.Status) bool { return hasPulse(heir.Config.Cluster) })
	heir.Kill()
	return restored
}

// The archive is out of reach until the append is done.
func TestAClusterThatWasDownDuringItsRescueAcknowledgesNothing(t *testing.T) {
	bug, c := knownbug.Expect(t, "b-rescue-2"), startArchivedCluster(t, 1)
	old, shared := c.Node(1), c.Node(1).Config.Archive.Dir
	restored := c.replaceWhileDown(func(heir wire.ClusterID) bool {
		_, err := os.Stat(filepath.Join(shared, store.PulseName(heir)))
		return err == nil
	})

	must(t, os.Rename(shared, shared+".away"))
	must(t, old.Start())
	until(t, old, "leads", func(s *wire.Status) bool { return s.Role == wire.Leader })
	if run(t, "late\n", "append", "--stream", "s", "--addr", old.Config.Addr).code == 0 {
		bug.Errorf("it acknowledged an append that its successor will never have")
	}
	old.Kill()
	must(t, os.Rename(shared+".away", shared))

	// Once it hears the archive, it says what only it has.
	from := fmt.Sprint(restored.parting)
	run(t, "", "serve", "--config", old.ConfigPath).fails(1, "given up for dead",
		fmt.Sprintf("the %d entries from index %s before index 13", 13-restored.kept, from), "--entries --from "+from)
	exported := run(t, "", "inspect", old.Config.DataDir, "--entries", "--from", from).done()
	if strings.Count(exported, "\n") != 13-restored.kept || !strings.Contains(exported, `"late"`) {
		t.Errorf("%d of 13 entries are kept, and it exports %.300s", restored.kept, exported)
	}
}

func TestAClusterThatWasDownDuringItsRescueWaitsForASlowArchive(t *testing.T) {
	t.Parallel()
	b := startBucket(t)
	objects := b.honest
	var delay atomic.Int64
	var pulses atomic.Pointer[string]
	b.honest = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(time.Duration(delay.Load()))
		answer := httptest.NewRecorder()
		if request.Method != http.MethodPut || !strings.HasSuffix(request.URL.Path, "-pulse") {
			objects.ServeHTTP(response, request)
		} else if objects.ServeHTTP(answer, request); answer.Code == http.StatusOK {
			pulses.Store(&request.URL.Path)
		}
	})
	c := cluster{localtest.Start(t, local.Options{Replicas: 1, Configure: func(s *config.Config) { b.configure(s); s.SegmentMB = 1 }}), t}
	c.appendLines(1, 12).done()
	until(t, c.leader(), "has archived", func(s *wire.Status) bool { return s.Archived > 0 })
	c.replaceWhileDown(func(heir wire.ClusterID) bool {
		last := pulses.Load()
		return last != nil && strings.HasSuffix(*last, store.PulseName(heir))
	})

	delay.Store(int64(300 * time.Millisecond)) // Its three answers take far longer than a sole voter's election.
	stopped := run(t, "", "serve", "--config", c.Node(1).ConfigPath)
	if stopped.fails(1, "given up for dead"); strings.Contains(stopped.out+stopped.errors, "serving") {
		t.Errorf("it served before it had heard the archive:\n%s", stopped.errors)
	}
}
