//go:build clients

package test

// These tests run the archive against a real S3 server, on loopback. `make s3` installs it and runs them.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tideline/client"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

type seaweed struct {
	t         *testing.T
	arguments []string
	endpoint  string
	log       *os.File
	process   *exec.Cmd
	objects   *minio.Client
}

func startSeaweed(t *testing.T) *seaweed {
	dir := t.TempDir()
	keys := filepath.Join(dir, "keys.json")
	must(t, os.WriteFile(keys, []byte(`{"identities": [{"name": "tideline", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "tideline", "secretKey": "not-a-secret"}]}]}`), 0o600))
	s := &seaweed{t: t, arguments: []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64",
		"-volume.max=64", "-s3", "-s3.config=" + keys, "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(dir, "filer.sock"), "-s3.localSocket=" + filepath.Join(dir, "s3.sock"),
	}}
	var held []net.Listener
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		held, s.endpoint = append(held, listener), listener.Addr().String()
		s.arguments = append(s.arguments, fmt.Sprintf("-%s=%d", flag, listener.Addr().(*net.TCPAddr).Port))
	}
	var err error
	s.log, err = os.Create(filepath.Join(dir, "output"))
	must(t, err)
	s.objects, err = minio.New(s.endpoint, &minio.Options{
		Creds: credentials.NewStaticV4("tideline", "not-a-secret", ""), Region: "us-east-1", MaxRetries: 1,
	})
	must(t, err)
	for _, listener := range held {
		listener.Close()
	}
	t.Cleanup(func() {
		s.kill()
		if output, _ := os.ReadFile(s.log.Name()); t.Failed() {
			t.Logf("the server's last output:\n%s", output[max(0, len(output)-4000):])
		}
	})
	s.start()
	// A new server adds no volume for this long, and holds up the puts that want one. Founding, which is not retried, would fail.
	time.Sleep(15 * time.Second)
	return s
}

// start returns once the server stores an object.
func (s *seaweed) start() {
	s.process = exec.Command("../bin/seaweed/bin/weed", s.arguments...)
	s.process.Stdout, s.process.Stderr = s.log, s.log
	must(s.t, s.process.Start())
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
		_ = s.objects.MakeBucket(ctx, "log", minio.MakeBucketOptions{}) // The put fails unless it is there.
		_, err := s.objects.FPutObject(ctx, "log", "probe", "seaweed/install", minio.PutObjectOptions{})
		if cancel(); err == nil {
			return
		} else if time.Now().After(deadline) {
			s.t.Fatalf("the server does not start: %v", err)
		}
	}
}

func (s *seaweed) kill() {
	if s.process != nil && s.process.Process != nil {
		s.process.Process.Kill()
		s.process.Wait()
		s.process = nil
	}
}

func (s *seaweed) configure(settings *config.Config) {
	settings.Archive = config.Archive{S3: &config.S3{
		Endpoint: "http://" + s.endpoint, Region: "us-east-1", Bucket: "log", Prefix: "archive", AccessKey: "tideline", SecretKey: "not-a-secret",
	}}
}

func (s *seaweed) segments() (segments []wire.Segment) {
	for object := range s.objects.ListObjectsIter(s.t.Context(), "log", minio.ListObjectsOptions{Prefix: "archive/", Recursive: true}) {
		must(s.t, object.Err)
		if segment, valid := store.ParseSegmentName(filepath.Base(object.Key)); valid {
			segments = append(segments, segment)
		}
	}
	return segments
}

func TestSeaweedIsKilledAndRestartedUnderLoad(t *testing.T) {
	server := startSeaweed(t)
	load := startCluster(t, retainLittle, server.configure).startLoad()
	load.drops(2)
	for round := range 2 {
		load.grow(3) // So that it dies with uploads on their way.
		server.kill()
		load.addReader(fmt.Sprint("reader during outage ", round), streams[round:])
		load.grow(12)
		load.flows()
		backlog := load.status(load.leader()).Commit.Segment()
		server.start()
		load.drops(backlog)
	}
	wiped := load.roles()[1]
	must(t, wiped.Wipe())
	load.start(wiped)
	load.whole(wiped)
	load.addReader("late reader", nil)
	load.audit()

	leader := load.leader()
	archived := load.status(leader).Archived
	for _, node := range load.Nodes() {
		node.Kill()
	}
	if restored := load.salvage(leader, "restore", "--read-archive"); restored.kept == 0 || len(server.segments()) < int(archived) {
		t.Errorf("a restore keeps %d entries, and of %d segments the store has %v", restored.kept, archived, server.segments())
	}
}

func TestSeaweedGivesUpWhatHasExpired(t *testing.T) {
	server := startSeaweed(t)
	c := startCluster(t, retainLittle, server.configure, func(settings *config.Config) { settings.ArchiveRetainMB = 8 })
	for line := 1; len(server.segments()) == 0 || server.segments()[0] < 5; line += 40 {
		if c.appendLines(line, line+39).done(); line > 2000 {
			t.Fatalf("after 200 MB the store has the segments %v", server.segments())
		}
	}
	leader := c.leader()
	c.command("", "read", "--stream", "s", "--from", "0").fails(3, "deleted")
	status := c.status(leader)
	for _, node := range c.Nodes() {
		node.Kill()
	}
	if !slices.Contains(server.segments(), status.Archive.Deleted) || status.Commit.Segment()-status.Archive.Deleted < 7 {
		t.Errorf("the log has the segments from %d to %d, and the store %v", status.Archive.Deleted, status.Commit.Segment(), server.segments())
	}
	c.salvage(leader, "restore", "--read-archive")
}

func (s *seaweed) objectsWith(text string) (names []string) {
	for listed := range s.objects.ListObjectsIter(s.t.Context(), "log", minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		if must(s.t, listed.Err); listed.IsDeleteMarker {
			continue
		}
		object, err := s.objects.GetObject(s.t.Context(), "log", listed.Key, minio.GetObjectOptions{VersionID: listed.VersionID})
		must(s.t, err)
		data, err := io.ReadAll(object)
		if must(s.t, errors.Join(err, object.Close())); bytes.Contains(data, []byte(text)) {
			names = append(names, listed.Key)
		}
	}
	return names
}

func TestSeaweedKeepsNoErasedByte(t *testing.T) { eraseInSeaweed(t, false) }

func TestSeaweedKeepsNoErasedByteInAnOldVersion(t *testing.T) { eraseInSeaweed(t, true) }

func eraseInSeaweed(t *testing.T, isVersioned bool) {
	const count, customers, secret = 600, 10, "private-to-9"
	server := startSeaweed(t)
	if isVersioned {
		must(t, server.objects.EnableVersioning(t.Context(), "log"))
	}
	c := startCluster(t, retainLittle, server.configure)
	log := c.client(client.Config{})
	for i := range count {
		record := client.Record{Stream: "s", Key: fmt.Append(nil, i%customers), Value: fmt.Appendf(nil, "private-to-%d %20000d", i%customers, i)}
		_, err := log.Append(t.Context(), record)
		must(t, err)
	}
	for deadline := time.Now().Add(time.Minute); len(server.objectsWith(secret)) < 5; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatal("the entries do not reach the store")
		}
	}
	c.command("", "erase", "s", "--key", "9", "--no-wait").done()
	server.kill()
	server.start()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	must(t, log.AwaitErasure(ctx, 1, nil))
	if found := server.objectsWith(secret); len(found) > 0 {
		t.Error("erased bytes are in", found)
	}
	if kept := strings.Count(c.command("", "read", "--stream", "s").done(), "private-to-"); kept != count-count/customers {
		t.Errorf("%d entries are left", kept)
	}
	leader := c.leader()
	for _, node := range c.Nodes() {
		node.Kill()
	}
	if restored := c.salvage(leader, "restore", "--read-archive"); restored.kept != count {
		t.Errorf("a restore keeps %d indexes", restored.kept)
	}
}
