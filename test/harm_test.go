package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/check/audit"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/host"
	"tideline/internal/tools/local"
)

func kill(nodes ...*local.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func (c cluster) start(nodes ...*local.Node) {
	c.t.Helper()
	for _, node := range nodes {
		must(c.t, node.Start())
	}
}

// command runs one of the program's client commands against the cluster.
func (c cluster) command(input string, arguments ...string) outcome {
	c.t.Helper()
	flagsEnd := slices.Index(append(slices.Clone(arguments), "--"), "--")
	return run(c.t, input, slices.Insert(arguments, flagsEnd, "--addr", strings.Join(c.Addrs(), ","))...)
}

func idOf(node *local.Node) string { return strconv.Itoa(int(node.ID())) }

// until waits for a status of the replica that passes the test.
func until(t testing.TB, node *local.Node, what string, holds func(*wire.Status) bool) (status *wire.Status) {
	t.Helper()
	eventually(t, fmt.Sprint(node, " ", what), func() bool {
		status, _ = node.Status(t.Context())
		return status != nil && holds(status)
	})
	return status
}

func (c cluster) status(node *local.Node) *wire.Status {
	c.t.Helper()
	return until(c.t, node, "answers", func(*wire.Status) bool { return true })
}

func (c cluster) whole(nodes ...*local.Node) {
	c.t.Helper()
	for _, node := range nodes {
		until(c.t, node, "is whole", func(s *wire.Status) bool { return s.Standing == wire.Proven && s.MissingBytes == 0 })
	}
}

func noticed(node *local.Node, name notice.Name) bool {
	return strings.Contains(node.Log(), string(name))
}

func (c cluster) notices(node *local.Node, name notice.Name) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint(node, " logs ", name), func() bool { return noticed(node, name) })
}

// image copies a running replica's files, and its anchor, as they are at one instant.
func (c cluster) image(node *local.Node) (path string) {
	c.t.Helper()
	must(c.t, node.Pause())
	// A signal takes a moment to stop every thread, and the disk may yet finish what they began.
	eventually(c.t, "the files stand still while they are copied", func() bool {
		path = c.t.TempDir()
		before := c.namesAndManifest(node.Config.DataDir)
		must(c.t, node.CopyData(path))
		c.overwrite(path+".anchor", anchorOf(node))
		return c.namesAndManifest(path) == before && c.namesAndManifest(node.Config.DataDir) == before
	})
	must(c.t, node.Resume())
	return path
}

func (c cluster) namesAndManifest(directory string) string {
	c.t.Helper()
	files, err := os.ReadDir(directory)
	must(c.t, err)
	manifest, err := os.ReadFile(filepath.Join(directory, "manifest"))
	must(c.t, err)
	return fmt.Sprint(files, string(manifest))
}

func anchorOf(node *local.Node) string { return node.Config.AnchorFile }

func archivedAnchorOf(node *local.Node) string {
	return filepath.Join(node.Config.Archive.Dir, store.AnchorName(store.Owner{Cluster: node.Config.Cluster, Node: node.ID()}))
}

func (c cluster) overwrite(path, with string) {
	c.t.Helper()
	data, err := os.ReadFile(with)
	must(c.t, err)
	must(c.t, os.WriteFile(path, data, 0o600))
}

// rollBack takes a stopped replica's whole machine back to an image, so that nothing on it can tell. Nor can the archive.
func (c cluster) rollBack(node *local.Node, image string) {
	c.t.Helper()
	c.rollBackDisk(node, image)
	c.overwrite(anchorOf(node), image+".anchor")
	must(c.t, os.RemoveAll(archivedAnchorOf(node)))
}

// rollBackDisk takes a replica's data back to an image, while its machine is off.
func (c cluster) rollBackDisk(node *local.Node, image string) {
	c.t.Helper()
	must(c.t, node.PowerOff())
	c.restoreFiles(node, image)
}

// restoreFiles writes an image over a stopped replica's files in place. They keep their identities, as they do when a
// volume's snapshot is restored.
func (c cluster) restoreFiles(node *local.Node, image string) {
	c.t.Helper()
	// A snapshot takes names back too. Without that, this would be a copy over the files, which gives itself away.
	must(c.t, os.Rename(c.generationFile(node.Config.DataDir), filepath.Join(node.Config.DataDir, filepath.Base(c.generationFile(image)))))
	files, err := os.ReadDir(node.Config.DataDir)
	must(c.t, err)
	for _, file := range files {
		path := filepath.Join(node.Config.DataDir, file.Name())
		if old, err := os.ReadFile(filepath.Join(image, file.Name())); err == nil {
			must(c.t, os.WriteFile(path, old, 0o644))
		} else {
			must(c.t, os.Remove(path))
		}
	}
}

func (c cluster) generationFile(directory string) string {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "generation-*"))
	if err != nil || len(paths) != 1 {
		c.t.Fatalf("%s has the generation files %v (%v)", directory, paths, err)
	}
	return paths[0]
}

func (c cluster) inspect(node *local.Node) *rescue.Report {
	c.t.Helper()
	report, err := host.Inspect(node.Config.DataDir, func(wire.Frame, bool) error { return nil })
	must(c.t, err)
	return report
}

func segmentPath(node *local.Node, segment wire.Segment) string {
	return filepath.Join(node.Config.DataDir, store.SegmentName(segment))
}

// graffiti is what scribble writes.
const graffiti = "these bytes were never in the log"

// scribble writes over the start of the frame in the slot at an offset.
func (c cluster) scribble(path string, offset int64) {
	c.t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
	must(c.t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte(graffiti), offset+wire.StampBytes)
	must(c.t, err)
}

func scribbled(path string) bool {
	data, err := os.ReadFile(path)
	return err != nil || strings.Contains(string(data), graffiti)
}

// bystander is a client outside the load's loop, whose appends are audited all the same.
type bystander struct {
	*load
	*client.Client
	record *audit.Writer
}

func (l *load) bystander(name string, settings client.Config) bystander {
	log := l.client(settings)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return bystander{l, log, l.history.Writer(name)}
}

// try makes one append of this size and waits for its outcome.
func (b bystander) try(sequence uint64, size int) (client.Batch, client.Receipt, error) {
	entry := wire.Record{Value: make([]byte, size)}
	b.mutex.Lock()
	id := b.record.Begin(b.now())
	b.record.Add(streams[0], &entry, b.now())
	b.mutex.Unlock()
	batch := client.Batch{Sequence: sequence, Records: []client.Record{{Stream: streams[0], Key: entry.Key, Value: entry.Value}}}
	receipt, err := b.AppendBatch(b.t.Context(), batch)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.record.End(id, b.now(), answerOf(receipt, err))
	return batch, receipt, err
}

// grow adds about this much to the log, quickly.
func (l *load) grow(megabytes int) {
	l.t.Helper()
	bulk := l.bystander(fmt.Sprint("bulk at ", l.now()), client.Config{Timeout: time.Minute})
	for range megabytes {
		_, _, err := bulk.try(0, wire.MaxEntryBytes-1000)
		must(l.t, err)
	}
}
