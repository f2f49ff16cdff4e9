package test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/anchor"
	"tideline/internal/server/archive"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
	"tideline/internal/server/security"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// With no archive, no anchor and no peer, nothing can know that the config has been used.
func TestNoClientTakesALogFromACopiedConfigForTheFirst(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	node := c.Node(1)
	call := func(method, path, header, value string) *http.Response {
		request, err := http.NewRequest(method, "http://"+node.Config.HTTP+path, nil)
		must(t, err)
		if header != "" {
			request.Header.Set(header, value)
		}
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		must(t, response.Body.Close())
		return response
	}
	identity := func() string {
		c.command("entry\n", "append", "--stream", "s").done()
		status, err := c.client(client.Config{}).Status(patient(t))
		must(t, err)
		kafka, err := kgo.NewClient(kgo.SeedBrokers(node.Config.Kafka))
		must(t, err)
		defer kafka.Close()
		metadata, err := kmsg.NewPtrMetadataRequest().RequestWith(patient(t), kafka)
		must(t, err)
		if web := call("GET", "/v1/status", "", "").Header.Get("Tideline-Cluster"); web != status.Log || *metadata.ClusterID != status.Log {
			t.Fatalf("the log is %s to Go, %s to HTTP and %s to Kafka", status.Log, web, *metadata.ClusterID)
		}
		return status.Log
	}
	first := identity()

	c.Kill()
	must(t, errors.Join(node.Wipe(), os.RemoveAll(node.Config.AnchorFile)))
	node.Config.Archive, node.Config.RetainMB = config.Archive{}, 0
	must(t, node.Config.Save(node.ConfigPath))
	run(t, "", "found", "--config", node.ConfigPath).done()
	c.start(node)
	second := identity()
	if second == first {
		t.Fatalf("both logs are %s", first)
	}

	for id, want := range map[string]int{first: 409, second: 200, node.Config.Cluster.String(): 200, second + "x": 400} {
		for _, request := range [][4]string{
			{"POST", "/v1/append/s", "Tideline-Cluster", id},
			{"GET", "/v1/status", "Tideline-Cluster", id},
			{"GET", "/v1/follow", "Last-Event-ID", id + ":0"},
		} {
			if got := call(request[0], request[1], request[2], request[3]).StatusCode; got != want {
				t.Errorf("%q gave %d, not %d", request, got, want)
			}
		}
	}
	pinned := c.client(client.Config{Cluster: first})
	if _, err := pinned.Append(patient(t), client.Record{Stream: "s"}); !errors.Is(err, client.ErrWrongCluster) {
		t.Errorf("a new Go client of the first log got %v", err)
	}
	if end, err := c.client(client.Config{Cluster: second}).End(patient(t)); err != nil || end.Index != 3 {
		t.Errorf("the second log should have 3 entries, and ends at %+v: %v", end, err)
	}
}

// Neither copy has served, so the archive has nothing else of the cluster.
func TestACopiedConfigFoundsNoSecondDisk(t *testing.T) {
	t.Parallel()
	founded, err := local.Open(local.Options{Dir: t.TempDir(), Replicas: 1, Binary: localtest.Binary(t)})
	must(t, err)
	defer founded.Close()
	node := founded.Node(1)
	node.Config.DataDir += "-copy"
	must(t, node.Config.Save(node.ConfigPath))
	run(t, "", "found", "--config", node.ConfigPath).fails(1, store.ErrAlreadyFounded.Error())
}

func TestAClusterGainsAnArchiveOnceThatIsMarked(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	node := c.Node(1)
	c.Kill()
	node.Config.Archive.Dir, node.Config.SegmentMB = t.TempDir(), 1
	must(t, node.Config.Save(node.ConfigPath))
	c.start(node)
	c.appendLines(1, 30).done()
	if markers, _ := os.ReadDir(filepath.Join(node.Config.Archive.Dir, store.MarkerFolder)); len(markers) > 0 {
		t.Errorf("the replica has made the marker %v", markers)
	}
	run(t, "", "mark-archive", "--config", node.ConfigPath).done()
	until(t, node, "has archived a segment", func(s *wire.Status) bool { return s.Archived > 0 })
}

func TestARunningClusterArchivesAgainOnceItsLostMarkerIsPutBack(t *testing.T) {
	c := startArchivedCluster(t, 1)
	node := c.Node(1)
	c.appendLines(13, 35).done()
	until(t, node, "has archived all it can", func(s *wire.Status) bool { return s.Archived == s.Commit.Segment() })
	must(t, os.RemoveAll(filepath.Join(node.Config.Archive.Dir, store.MarkerFolder)))
	c.appendLines(36, 58).done()
	until(t, node, "misses the marker", func(s *wire.Status) bool { return strings.Contains(s.Archive.Stall, store.MarkerFolder) })
	run(t, "", "mark-archive", "--config", node.ConfigPath).done()
	until(t, node, "archives again", func(s *wire.Status) bool { return s.Archived == s.Commit.Segment() })
}

func TestARestoreWithoutSecurityChecksSignaturesAndAnchors(t *testing.T) {
	c := startCluster(t, retainLittle)
	c.appendLines(1, 45).done()
	until(t, c.leader(), "has archived all it can", func(s *wire.Status) bool { return s.Archived == s.Commit.Segment() })
	archived := c.status(c.leader()).Archived
	shared := localtest.Get(archive.Open(c.Node(1).Config.Archive, disk.ObjectsBeside(t.TempDir(), disk.Lane{})))(t)
	eventually(t, "an anchor in the archive knows of the newest segment", func() bool {
		copied, err := anchor.ReadCopy(shared, store.Owner{Cluster: c.Node(1).Config.Cluster, Node: 1})
		return err == nil && copied.Archived >= archived
	})
	c.Kill()
	node := c.Node(1)
	refuses := func(why string) {
		t.Helper()
		if got := c.tryRestore(node); got.code != 1 || !strings.Contains(got.out, why) {
			t.Errorf("it should refuse with %q, and exited with %d:\n%s%s", why, got.code, got.out, got.errors)
		}
	}

	key := filepath.Join(node.Config.Dir, security.ArchiveKeyFile)
	must(t, os.Rename(key, key+".away"))
	refuses("UNSIGNED")
	must(t, os.Rename(key+".away", filepath.Join(node.Config.Dir, "archive-signing-2.key")))
	c.salvage(node, "restore")

	segments, err := filepath.Glob(filepath.Join(node.Config.Archive.Dir, node.Config.Cluster.String(), "*.segment"))
	must(t, err)
	newest, err := filepath.Glob(strings.TrimSuffix(segments[len(segments)-1], "segment") + "*")
	must(t, err)
	for _, path := range newest {
		must(t, os.Remove(path))
	}
	refuses("DAMAGE   the anchors")
}
