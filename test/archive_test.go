package test

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"tideline/client"
	"tideline/internal/check/audit"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func retainLittle(settings *config.Config) { settings.SegmentMB, settings.RetainMB = 1, 2 }

// bucket is an S3 server that can misbehave.
type bucket struct {
	url              string
	honest           http.Handler
	slow, down, lies atomic.Bool
	roundTrip        atomic.Int64 // A time.Duration.
}

func startBucket(t testing.TB) *bucket {
	backend := s3mem.New()
	must(t, backend.CreateBucket("log"))
	b := &bucket{honest: gofakes3.New(backend).Server()}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	b.url = server.URL
	return b
}

func (b *bucket) configure(settings *config.Config) {
	settings.Archive = config.Archive{S3: &config.S3{Endpoint: b.url, Region: "here", Bucket: "log", AccessKey: "a", SecretKey: "s"}}
}

func (b *bucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if b.down.Load() {
		http.Error(response, "down", http.StatusServiceUnavailable)
		return
	}
	time.Sleep(time.Duration(b.roundTrip.Load()))
	answer := httptest.NewRecorder()
	b.honest.ServeHTTP(answer, request)
	for b.slow.Load() && request.Context().Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	body := answer.Body.Bytes()
	for at := 0; at < len(body) && answer.Code == http.StatusPartialContent && b.lies.Load(); at += 100 {
		body[at] ^= 1
	}
	maps.Copy(response.Header(), answer.Header())
	response.WriteHeader(answer.Code)
	response.Write(body)
}

// drops waits until no reachable replica has the segment, and so only the archive does.
func (l *load) drops(segment wire.Segment) {
	l.t.Helper()
	l.grow(4)
	for _, node := range l.roles() {
		until(l.t, node, "drops a segment", func(s *wire.Status) bool { return s.FirstLocal > segment })
	}
}

// A wiped replica joins too, which must do without the segments that the others have dropped.
func TestReaderFromZeroCrossesArchiveDiskAndTail(t *testing.T) {
	for _, name := range []string{"directory", "s3"} {
		t.Run(name, func(t *testing.T) {
			changes := []func(*config.Config){retainLittle}
			if name == "s3" {
				changes = append(changes, startBucket(t).configure)
			}
			load := startCluster(t, changes...).startLoad()
			load.drops(2)
			load.addReader("late reader", nil)
			load.addReader("late reader of one stream", streams[2:])
			wiped := load.roles()[1]
			must(t, wiped.Wipe())
			load.start(wiped)
			load.whole(wiped)
			load.flows()
			load.audit()
		})
	}
}

func TestBadArchiveCostsOnlyTime(t *testing.T) {
	for name, fault := range map[string]func(*bucket) *atomic.Bool{
		"hung":  func(b *bucket) *atomic.Bool { return &b.slow },
		"down":  func(b *bucket) *atomic.Bool { return &b.down },
		"lying": func(b *bucket) *atomic.Bool { return &b.lies },
	} {
		t.Run(name, func(t *testing.T) {
			bucket := startBucket(t)
			load := startCluster(t, retainLittle, bucket.configure).startLoad()
			load.drops(0)
			for _, node := range load.Nodes() {
				must(t, node.Restart()) // Or it would still have the first entries in memory.
			}
			fault(bucket).Store(true)
			unsealed := load.status(load.leader()).Commit.Segment() + 1
			load.addReader("patient reader", nil)
			load.grow(6)
			load.resumes()

			var failure error
			eventually(t, "a replica tells a reader something", func() bool {
				for entry, err := range load.client(client.Config{Timeout: 2 * time.Second}).Read(patient(t), client.Query{}) {
					if failure = err; err == nil {
						t.Fatalf("entry %d was read from an archive that cannot have given it", entry.Index)
					}
				}
				return !unanswered(failure)
			})
			if !errors.Is(failure, client.ErrUnavailable) || !strings.Contains(failure.Error(), "archive") {
				t.Errorf("the reader should be told that the archive is the trouble, but got: %v", failure)
			}
			for _, node := range load.Nodes() {
				if s := load.status(node); s.Archived > unsealed || s.FirstLocal > s.Archived {
					t.Errorf("%v counts on an unverified copy of segment %d: %+v", node, unsealed, s)
				}
			}
			fault(bucket).Store(false)
			load.drops(unsealed)
			load.audit()
		})
	}
}

func TestScrubMendsTheArchive(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.SegmentMB = 1 })
	c.command(strings.Repeat(strings.Repeat("x", 100_000)+"\n", 15), "append", "--stream", "s").done()
	leader := c.leader()
	until(t, leader, "records a copy", func(s *wire.Status) bool { return s.Archived > 0 })
	object := filepath.Join(leader.Config.Archive.Dir, store.ArchiveName(wire.History{{Cluster: leader.Config.Cluster}}, 0))
	c.scribble(object, 0)
	must(t, leader.Restart()) // Which begins a pass. The next is otherwise most of a minute away.
	eventually(t, "the object is put right", func() bool { return !scribbled(object) })
}

// unanswered reports a call that ran out of time before any replica said what was wrong, as a brief one can on a busy
// machine. That is true, and says nothing either way of what a replica would have answered.
func unanswered(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) && errors.Is(err, client.ErrUnavailable) &&
		regexp.MustCompile(`(leader|replica \d+) has not answered|no replica (has|is)|no leader was found`).MatchString(err.Error())
}

func TestFullDisksRefuseAppendsAndGoOn(t *testing.T) {
	load := startCluster(t).startLoad()
	for _, node := range load.Nodes() {
		must(t, node.FillDisk(true))
	}
	probe, refusal := load.bystander("probe", client.Config{Timeout: 2 * time.Second}), error(nil)
	eventually(t, "an append is refused", func() bool {
		_, _, refusal = probe.try(0, 500_000)
		return errors.Is(refusal, client.ErrRefused) && !unanswered(refusal)
	})
	if !errors.Is(refusal, client.ErrDiskFull) {
		t.Errorf("the refusal does not blame the disks: %v", refusal)
	}
	// The leader need not be among them: the lead passes to a replica that had one more segment ready, if there is one.
	eventually(t, "a majority report full disks", func() bool {
		return len(slices.DeleteFunc(load.Nodes(), func(n *local.Node) bool { return !noticed(n, notice.DiskFilled) })) >= 3
	})
	old := load.leader()
	old.Kill()
	load.leader()
	refused := load.command("x\n", "append", "--stream", "s", "--timeout", localtest.Patience.String())
	if refused.fails(3, "full"); strings.Contains(refused.errors, "timed out") {
		t.Errorf("the append should be refused without a wait, but: %s", refused.errors)
	}
	read := audit.NewRead("reader of full disks", nil, 0)
	for entry, err := range load.client(client.Config{}).Read(patient(t), client.Query{Linearizable: true}) {
		must(t, err)
		read.Deliver(audited(entry))
	}
	if read.Next == 0 || read.Broken != nil {
		t.Errorf("the reader came to index %d: %v", read.Next, read.Broken)
	}
	for _, node := range load.roles() {
		must(t, node.FillDisk(false))
	}
	load.resumes()
	load.start(old)
	load.audit()
}
