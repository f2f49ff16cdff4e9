package releases

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

type release struct {
	commit string
	// port is the first of its cluster's. The log records addresses, so they are fixed, below those that other tests reserve.
	port int
	// hasAnchors and hasDigests are false if it kept no anchors, and nothing to compare a retry with.
	hasAnchors, hasDigests bool
	// hasFeatures is set if it had topics' settings, erasure, cursors and transactions. See features_test.go.
	hasFeatures bool
}

var releases = []release{
	{commit: "a6f969f", port: 4900},
	{commit: "373dcb2", port: 5100, hasAnchors: true, hasDigests: true},
	{commit: "c9658bc", port: 5300, hasAnchors: true, hasDigests: true},
	{commit: "59dc9c7f", port: 5500, hasAnchors: true, hasDigests: true, hasFeatures: true},
	{commit: "122d1224", port: 5700, hasAnchors: true, hasDigests: true, hasFeatures: true},
}

func forEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, r := range releases {
		t.Run(r.commit, func(t *testing.T) {
			t.Parallel()
			test(t, r)
		})
	}
}

func TestAnUpgradeKeepsEverything(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r release) {
		c, written := r.unpack(t)
		for _, node := range c.Nodes() {
			moveDisk(t, node)
		}
		run(t, "mark-archive", "--config", c.Node(1).ConfigPath) // The first release left no marker.
		u := r.start(t, c)
		for _, node := range c.Nodes() {
			for _, name := range []notice.Name{notice.DiskCopied, notice.DiskDamaged, notice.DiskRolledBack, notice.AnchorMissing} {
				if strings.Contains(node.Log(), string(name)) {
					t.Fatalf("%v reports %s", node, name)
				}
			}
		}
		u.expect(written.Contents)
		for round, receipts := range written.Receipts {
			u.retry(round, receipts, r.hasDigests)
		}
		u.expect(written.Contents)

		// Go on until every old frame is archived and dropped. Then start from this release's own checkpoints.
		u.writeRound(len(written.Receipts))
		u.fill(5)
		if r.hasFeatures {
			u.commitOpenTxns(written.Receipts)
		}
		longer := u.contents(0)
		// That round deleted the first six records of a partition. Earlier releases only hid such records from Kafka's clients.
		kept := slices.DeleteFunc(slices.Clone(written.Contents[wholeLog]), regexp.MustCompile(` shipments#1@[0-5] `).MatchString)
		requireEqual(t, "the old part of the log", entriesBefore(endOf(written.Contents[wholeLog]), longer[wholeLog]), kept)
		localtest.Must(t, c.Stop())
		u = r.start(t, c)
		u.expect(longer)
		run(t, "verify", "--addr", strings.Join(c.Addrs(), ","))
		r.restore(t, c, longer[wholeLog], endOf(written.Contents[wholeLog]))
	})
}

func TestACopiedDirectoryIsRebuiltFromOldFrames(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r release) {
		c, written := r.unpack(t)
		moveDisk(t, c.Node(1))
		moveDisk(t, c.Node(2))
		r.start(t, c).expect(written.Contents)
		if !strings.Contains(c.Node(3).Log(), string(notice.DiskCopied)) {
			t.Error("the copy went unnoticed")
		}
	})
}

func TestAnOldArchiveIsRestored(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r release) {
		c, written := r.unpack(t)
		const archivedRounds = 2
		log := written.ArchivedLog
		if log == nil {
			log = written.Contents[wholeLog]
		}
		u := r.restore(t, c, log, int(written.Receipts[archivedRounds-1].Index)+1, "--trust-unsigned")
		restored := u.contents(0)
		for name, want := range written.Archived {
			requireEqual(t, name, restored[name], want)
		}
		for round, receipts := range written.Receipts[:archivedRounds] {
			u.retryAppend(round, receipts, r.hasDigests)
		}
		u.writeRound(archivedRounds)
	})
}

func (r release) start(t *testing.T, c *local.Cluster) user {
	t.Helper()
	localtest.Must(t, c.Start())
	u := r.connect(t)
	localtest.Get(c.Settle(u.ctx))(t)
	for _, node := range c.Nodes() {
		u.await(fmt.Sprint(node, " is whole"), func() bool {
			status, err := node.Status(u.ctx)
			return err == nil && status.Standing == wire.Proven && status.MissingBytes == 0
		})
	}
	return u
}

// restore loses every disk, and begins again from the archive. That must give at least so much of the log.
func (r release) restore(t *testing.T, c *local.Cluster, log []string, atLeast int, flags ...string) user {
	t.Helper()
	c.Kill()
	seed := filepath.Join(t.TempDir(), "new.seed")
	for _, node := range c.Nodes() {
		localtest.Must(t, node.Wipe())
		localtest.Must(t, os.RemoveAll(node.Config.AnchorFile))
	}
	flags = append(flags, "--replace", c.Node(1).Config.Cluster.String(), "--may-lose-acknowledged-appends")
	report := run(t, append([]string{"restore", "--config", c.Node(1).ConfigPath, "--seed", seed, "--read-archive"}, flags...)...)
	found := regexp.MustCompile(`(?s)the first (\d+) entries.*cluster = "(\w+)"`).FindStringSubmatch(report)
	if found == nil {
		t.Fatal("the report names no entries or cluster:", report)
	}
	for _, node := range c.Nodes() {
		localtest.Must(t, node.Config.Cluster.UnmarshalText([]byte(found[2])))
		localtest.Must(t, node.Config.Save(node.ConfigPath))
		run(t, "found", "--config", node.ConfigPath, "--seed", seed)
	}
	u := r.start(t, c)
	requireEqual(t, "the restored log", u.contents(0)[wholeLog], entriesBefore(max(atLeast, localtest.Get(strconv.Atoi(found[1]))(t)), log))
	return u
}

func entriesBefore(end int, log []string) []string {
	return slices.DeleteFunc(slices.Clone(log), func(entry string) bool { return indexOf(entry) >= end })
}

func endOf(log []string) int { return indexOf(log[len(log)-1]) + 1 }

func indexOf(entry string) int {
	index, _ := strconv.Atoi(strings.Fields(entry)[0])
	return index
}

func run(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), localtest.Binary(t), arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("tideline %s: %v\n%s", arguments[0], err, output)
	}
	return string(output)
}

func requireEqual(t *testing.T, what string, got, want []string) {
	t.Helper()
	if slices.Equal(got, want) {
		return
	}
	at := 0
	for at < min(len(got), len(want)) && got[at] == want[at] {
		at++
	}
	t.Fatalf("%s has %d items, for %d. From item %d on, got %.300q, want %.300q",
		what, len(got), len(want), at, got[at:min(at+2, len(got))], want[at:min(at+2, len(want))])
}
