package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
)

// patience is for one call. It is long, since a trial may have only what is left of a busy machine.
const patience = 10 * time.Minute

type cluster struct {
	*local.Cluster
	dir string
	log *client.Client
}

func open(dir string, configure func(*config.Config)) (c *cluster, err error) {
	c = &cluster{dir: dir}
	c.Cluster, err = local.Open(local.Options{Dir: dir, Binary: *program, Port: *port, Faults: true, Configure: configure,
		Died: func(id wire.NodeID, err error) { log.Printf("replica %d has ended: %v", id, err) }})
	if err != nil {
		return nil, err
	}
	if c.log, err = c.newClient(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *cluster) newClient() (*client.Client, error) {
	return client.New(client.Config{Addrs: c.Addrs(), Timeout: patience})
}

func (c *cluster) close() {
	c.log.Close()
	c.Close()
}

// step does something unless an earlier run has finished it.
func (c *cluster) step(name string, do func() error) error {
	done := filepath.Join(c.dir, "done: "+name)
	if _, err := os.Stat(done); err == nil {
		return nil
	}
	log.Printf("%s: begun", name)
	began := time.Now()
	if err := do(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	log.Printf("%s: done in %v", name, since(began))
	return os.WriteFile(done, nil, 0o600)
}

func since(began time.Time) time.Duration { return time.Since(began).Round(time.Millisecond) }

// await waits until the node's status is as wanted, and says each minute how far it has come.
func await(ctx context.Context, node *local.Node, isWanted func(*wire.Status) bool) error {
	for told := time.Now(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if !node.Running() {
			return errors.Join(fmt.Errorf("%v is not running", node), node.Wait(ctx))
		}
		status, err := node.Status(ctx)
		if err != nil {
			continue
		}
		if isWanted(status) {
			return nil
		}
		if time.Since(told) > time.Minute {
			told = time.Now()
			log.Printf("%v is %v, has %d entries from segment %d, and misses %d GiB", node, status.Standing, status.Entries, status.FirstLocal, status.MissingBytes>>30)
		}
	}
	return context.Cause(ctx)
}

func isProven(status *wire.Status) bool { return status.Standing == wire.Proven && status.Leader != 0 }
func isWhole(status *wire.Status) bool  { return isProven(status) && status.MissingBytes == 0 }

// restart kills the node, and reports what it takes to serve again.
func restart(ctx context.Context, node *local.Node) error {
	node.Kill()
	began, before := time.Now(), node.Usage()
	if err := node.Start(); err != nil {
		return err
	}
	answered := since(began)
	err := await(ctx, node, isProven)
	log.Printf("%v answered %v after a kill, and was proven after %v, with %v of processor time", node, answered, since(began),
		(node.Usage().CPU - before.CPU).Round(time.Millisecond))
	return err
}

// roles gives the leader, and the other replicas that run.
func (c *cluster) roles(ctx context.Context) (leader *local.Node, followers []*local.Node, err error) {
	leader, err = c.Settle(ctx)
	return leader, slices.DeleteFunc(c.running(), func(node *local.Node) bool { return node == leader }), err
}

func (c *cluster) running() []*local.Node {
	return slices.DeleteFunc(c.Nodes(), func(node *local.Node) bool { return !node.Running() })
}

// beside does something while the streams are written, with a pause after each append. It returns the longest that one took.
func (c *cluster) beside(ctx context.Context, all []series, pause time.Duration, do func(context.Context) error) (time.Duration, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var isOver atomic.Bool
	var longest atomic.Int64
	written := make(chan error, 1)
	go func() {
		err := together(ctx, all, func(ctx context.Context, s series) error {
			sent := time.Now()
			return s.write(ctx, c.log, func(uint64) bool {
				for took, most := int64(since(sent)), longest.Load(); took > most && !longest.CompareAndSwap(most, took); {
					most = longest.Load()
				}
				time.Sleep(pause)
				sent = time.Now()
				return !isOver.Load()
			})
		})
		fail(err)
		written <- err
	}()
	err := do(ctx)
	isOver.Store(true)
	err = errors.Join(err, <-written)
	return time.Duration(longest.Load()), err
}

// sample checks so many entries of each stream on each of the nodes.
func (c *cluster) sample(ctx context.Context, all []series, share float64, count int, nodes ...*local.Node) error {
	began := time.Now()
	for _, node := range nodes {
		err := together(ctx, all, func(ctx context.Context, s series) error { return s.sample(ctx, c.log, int(node.ID()), share, count) })
		if err != nil {
			return err
		}
	}
	log.Printf("%d samples were right on each of %v, in %v", count*len(all), nodes, since(began))
	return nil
}
