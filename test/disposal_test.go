package test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// Only replica 1 keeps the old segments, and one of them rots in the archive just before it leaves.
func TestTheLastGoodCopyOutlivesItsReplica(t *testing.T) {
	for _, name := range []string{"running", "dead"} {
		t.Run(name, func(t *testing.T) {
			load := startCluster(t, retainLittle, func(settings *config.Config) {
				if settings.ID == 1 {
					settings.RetainMB = 0
				}
			}).startLoad()
			keeper := load.Nodes()[0]
			load.grow(6)
			for _, node := range load.Nodes()[1:] {
				until(t, node, "drops a segment", func(s *wire.Status) bool { return s.FirstLocal > 1 })
			}
			object := filepath.Join(keeper.Config.Archive.Dir, store.ArchiveName(wire.History{{Cluster: keeper.Config.Cluster}}, 1))
			if name == "dead" {
				keeper.Kill()
			}
			load.scribble(object, 0)
			if name == "dead" {
				load.command("", "member", "remove", "1").fails(1, "last good copy of segments [1]")
				if said := load.command("", "status").done(); !strings.Contains(said, "keep the disk of replica 1") {
					t.Errorf("status says:\n%s", said)
				}
				load.command("", "mend", "--config", keeper.ConfigPath).done()
			}
			removal := load.command("", "member", "remove", "1")
			if removal.done(); !strings.Contains(removal.errors, "the disk of replica 1 may go") {
				t.Errorf("the command says %q", removal.errors)
			}
			if scribbled(object) {
				t.Fatal("the disk may go, and the object is still damaged")
			}
			load.addReader("late reader", nil)
			load.audit()
		})
	}
}

func archiveNothing(settings *config.Config) {
	settings.SegmentMB, settings.RetainMB, settings.Archive = 1, 0, config.Archive{}
}

// besideUnnoticedDamage is two replicas with no archive. The first has damage in so many segments that its scrub needs
// seconds to come upon it all.
func besideUnnoticedDamage(t *testing.T) (c cluster, isDamaged func() bool) {
	const segments = 48
	c = cluster{localtest.Start(t, local.Options{Replicas: 2, Configure: archiveNothing}), t}
	c.command(strings.Repeat(strings.Repeat("x", 64<<10)+"\n", 16*(segments+16)), "append", "--stream", "s", "--timeout", "2m").done()
	var paths []string
	for segment := wire.Segment(1); segment < segments; segment += 6 {
		paths = append(paths, filepath.Join(c.Node(1).Config.DataDir, store.SegmentName(segment)))
		c.scribble(paths[len(paths)-1], wire.BlockBytes)
	}
	return c, func() bool { return slices.ContainsFunc(paths, scribbled) }
}

func TestWithNoArchiveARemovalLeavesASoundCopy(t *testing.T) {
	c, isDamaged := besideUnnoticedDamage(t)
	c.command("", "member", "remove", "2").done()
	if isDamaged() {
		t.Fatal("the disk of replica 2 may go, and the only other copy is damaged")
	}
}

func TestStatusDoesNotLetTheLastGoodDiskGoAfterARemovalThatDidNotWait(t *testing.T) {
	c, isDamaged := besideUnnoticedDamage(t)
	c.command("", "member", "remove", "2", "--no-wait").done()
	eventually(t, "the damage is found", func() bool {
		if said := c.command("", "status").out; strings.Contains(said, "the disk of replica 2 may go") && isDamaged() {
			t.Fatalf("the only other copy is damaged, and status says:\n%s", said)
		}
		return strings.Contains(c.command("", "give-up").out, "the disk of the removed replica 2 may have a copy")
	})
	c.Kill()
	kept, survivor := c.Node(2), c.Node(1)
	c.refound(c.salvage(survivor, "force-restart", risk, "--with", kept.Config.DataDir), survivor, kept)
	eventually(t, "the kept disk has mended the other", func() bool { return !isDamaged() })
}

func TestACopyIsNotCalledSoundIfAnOpenFileOfItWasRemoved(t *testing.T) {
	c := cluster{localtest.Start(t, local.Options{Replicas: 2, Configure: archiveNothing}), t}
	c.command(strings.Repeat(strings.Repeat("x", 64<<10)+"\n", 64), "append", "--stream", "s", "--timeout", "2m").done()
	stays := c.Node(1)
	path := filepath.Join(stays.Config.DataDir, store.SegmentName(1))
	must(t, os.Remove(path))
	err := c.client(client.Config{Timeout: 2 * time.Second}).RemoveMember(t.Context(), 2, client.CheckOtherCopies)
	if !errors.Is(err, client.ErrNoOtherCopy) {
		t.Fatalf("the copy is called sound, and the removal ends with %v", err)
	}
	stays.Kill()
	c.start(stays)
	c.command("", "member", "remove", "2").done()
	_, err = os.Stat(path)
	must(t, err)
}

// heldRemovals is a connection that shows each removal to a function before it sends it.
type heldRemovals struct {
	net.Conn
	before func(*wire.MemberRequest)
}

func (c heldRemovals) Write(data []byte) (int, error) {
	for rest := data; len(rest) >= wire.MessageHeaderBytes; {
		length, err := wire.MessageLength(rest)
		if err != nil || length > len(rest) {
			break
		}
		message, _ := wire.Decode(rest[:length])
		if removal, ok := message.(*wire.MemberRequest); ok {
			c.before(removal)
		}
		rest = rest[length:]
	}
	return c.Conn.Write(data)
}

func TestARemovalWhoseWitnessIsRemovedFirstWaitsForAnother(t *testing.T) {
	c := cluster{localtest.Start(t, local.Options{Replicas: 3, Configure: archiveNothing}), t}
	c.command("a\n", "append", "--stream", "s").done()
	var mu sync.Mutex
	var first, last int
	rival, ctx := c.client(client.Config{}), patient(t)
	remove := func(log *client.Client, id int, options ...client.ChangeOption) (err error) {
		for err = client.ErrUnsafe; errors.Is(err, client.ErrUnsafe) && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			err = log.RemoveMember(ctx, id, options...) // On a starved machine a voter can be out of touch for a moment.
		}
		return err
	}
	before := func(removal *wire.MemberRequest) {
		mu.Lock()
		defer mu.Unlock()
		if last = int(removal.Witness); first == 0 {
			first = last
			if err := remove(rival, first); err != nil {
				t.Errorf("removing the witness, replica %d: %v", first, err)
			}
		}
	}
	held := c.client(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return heldRemovals{conn, before}, nil
	}})
	must(t, remove(held, 1, client.CheckOtherCopies))
	mu.Lock()
	defer mu.Unlock()
	if first == 0 || last == first {
		t.Fatalf("replica 1 was removed by the copy of replica %d, which had left", last)
	}
}
