package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/test/large/sparse"
)

const (
	mountPoint, storedDir = "mounted", "stored"
	// The fourth replica's disk is emptied, and the fifth's machine dies.
	emptied, replaced, successor wire.NodeID = 4, 5, 6
	// fillMBS lifts the default pace, at which one replica would need three hours.
	fillMBS = 4000
)

var (
	// bulk has values of 1 MiB, which are zeros but for 16 bytes. The replicas send, hash, write and read every byte.
	bulk = numbered(10, series{"bulk", client.MaxEntryBytes, 4})
	// trickle is written beside everything else, and read whole.
	trickle = series{"trickle", 100, 1}
)

type terabyteTrial struct{ *cluster }

func terabytes(ctx context.Context, dir string) error {
	unmount, err := sparse.Mount(filepath.Join(dir, storedDir), filepath.Join(dir, mountPoint))
	if err != nil {
		return err
	}
	defer unmount()
	c, err := open(dir, func(settings *config.Config) {
		settings.Archive, settings.FillMBS, settings.DataDir = config.Archive{}, fillMBS, filepath.Join(mountPoint, settings.DataDir)
	})
	if err != nil {
		return err
	}
	defer c.close()
	t := terabyteTrial{c}
	for _, node := range t.Nodes() {
		if node.ID() != replaced || t.Node(successor) == nil {
			err = errors.Join(err, node.Start())
		}
	}
	step := func(name string, do func(context.Context) error) {
		if err == nil {
			err = t.step(name, func() error { return t.besideTrickle(ctx, do) })
		}
	}
	for _, shift := range []int{8, 3, 1, 0} {
		size := max(1, *gib>>shift)
		step(fmt.Sprintf("load %d GiB", size), func(ctx context.Context) error { return t.load(ctx, size) })
		step(fmt.Sprintf("restart at %d GiB", size), t.restartTwo)
	}
	step("empty a disk", t.empty)
	step("replace a machine", t.replace)
	step("read the trickle whole", t.readTrickle)
	step("begin retention", func(ctx context.Context) error { return t.retain(ctx, *gib) })
	step("halve what is retained", func(ctx context.Context) error { return t.retain(ctx, *gib/2) })
	return err
}

func (t terabyteTrial) besideTrickle(ctx context.Context, do func(context.Context) error) error {
	longest, err := t.beside(ctx, []series{trickle}, time.Second, do)
	log.Printf("the longest small append took %v", longest)
	return err
}

// load appends until the bulk streams have had so many GiB.
func (t terabyteTrial) load(ctx context.Context, size uint64) error {
	each, told := size<<10/uint64(len(bulk))+1, time.Now()
	return together(ctx, bulk, func(ctx context.Context, s series) error {
		own, err := t.newClient() // One client's window would leave the replicas idle.
		if err != nil {
			return err
		}
		defer own.Close()
		return s.write(ctx, own, func(next uint64) bool {
			if s == bulk[len(bulk)-1] && time.Since(told) > time.Minute {
				told = time.Now()
				log.Printf("about %d GiB", next*uint64(len(bulk))>>10)
			}
			return next < each
		})
	})
}

func (t terabyteTrial) restartTwo(ctx context.Context) error {
	leader, followers, err := t.roles(ctx)
	for _, node := range t.running() {
		log.Printf("%v has had at most %d MiB of memory, and %v of processor time", node, node.Usage().PeakBytes>>20, node.Usage().CPU.Round(time.Second))
		err = errors.Join(err, await(ctx, node, isWhole))
	}
	if err != nil {
		return err
	}
	log.Printf("the trial stores %d MiB", storedBytes(t.dir)>>20)
	return errors.Join(restart(ctx, followers[0]), restart(ctx, leader), t.sample(ctx, bulk, 1, 8, t.running()...))
}

// wipe goes around the mount, which this process must not use.
func (t terabyteTrial) wipe(node *local.Node) error {
	node.Kill()
	return os.RemoveAll(filepath.Join(t.dir, storedDir, node.String()))
}

func (t terabyteTrial) empty(ctx context.Context) error {
	node := t.Node(emptied)
	err := t.step("wipe the disk", func() error { return errors.Join(t.wipe(node), node.Start()) })
	if err != nil {
		return err
	}
	return t.awaitFilled(ctx, node)
}

func (t terabyteTrial) replace(ctx context.Context) (err error) {
	node := t.Node(successor)
	if node == nil {
		if err := t.wipe(t.Node(replaced)); err != nil {
			return err
		}
		if node, err = t.AddNode(); err != nil {
			return err
		}
	}
	member := client.Member{ID: int(successor), Addr: node.Config.Addr, Peer: node.Config.Peer, Replaces: int(replaced)}
	err = t.step("add the successor", func() error { return errors.Join(node.Start(), t.log.AddMember(ctx, member)) })
	if err == nil {
		err = t.awaitFilled(ctx, node)
	}
	if err != nil {
		return err
	}
	return await(ctx, node, func(status *wire.Status) bool {
		voters := wire.Membership{Members: status.Members}.Voters()
		return len(status.Members) == len(voters) && len(voters) == len(t.running())
	})
}

func (t terabyteTrial) awaitFilled(ctx context.Context, node *local.Node) error {
	began := time.Now()
	end, err := t.log.End(ctx)
	if err == nil {
		err = await(ctx, node, func(status *wire.Status) bool { return isProven(status) && uint64(status.Entries) >= end.Index })
	}
	if err != nil {
		return err
	}
	log.Printf("%v had the log's end after %v", node, since(began))
	if err := await(ctx, node, isWhole); err != nil {
		return err
	}
	log.Printf("%v had all of it after %v, with at most %d MiB of memory", node, since(began), node.Usage().PeakBytes>>20)
	return t.sample(ctx, bulk, 1, 200, node)
}

func (t terabyteTrial) readTrickle(ctx context.Context) error {
	end, err := trickle.end(ctx, t.log)
	for _, node := range t.running() {
		began := time.Now()
		err = errors.Join(err, trickle.check(ctx, t.log, int(node.ID()), 0, end, func(*client.Entry) {}))
		log.Printf("%v gave its %d entries in %v", node, end, since(began))
	}
	return err
}

// retain turns delete_old on, one replica at a time, and appends a hundredth more. What is not due must still be there.
func (t terabyteTrial) retain(ctx context.Context, size uint64) error {
	const segmentMB = 64
	for _, node := range t.running() {
		node.Config.DeleteOld, node.Config.RetainMB, node.Config.SegmentMB = true, int64(size<<10), segmentMB
		if err := errors.Join(node.Config.Save(node.ConfigPath), restart(ctx, node)); err != nil {
			return err
		}
	}
	began, loaded := time.Now(), *gib+*gib/100+1
	if err := t.load(ctx, loaded); err != nil {
		return err
	}
	due := wire.Segment((loaded - size) << 10 / segmentMB * 9 / 10)
	for _, node := range t.running() {
		if err := await(ctx, node, func(status *wire.Status) bool { return status.FirstLocal >= due }); err != nil {
			return err
		}
	}
	log.Printf("each replica had dropped %d segments after %v", due, since(began))
	return errors.Join(bulk[0].checkGone(ctx, t.log), t.sample(ctx, bulk, 0.9*float64(size)/float64(loaded), 20, t.running()...))
}
