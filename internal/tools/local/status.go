package local

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

// statusTimeout keeps a replica that has silently stopped answering from holding up a look at the others.
const statusTimeout = time.Second

// Status asks the replica about itself.
func (n *Node) Status(ctx context.Context) (*wire.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	connection, err := n.admin.Over(socket.DialTCP)(ctx, n.Config.Listening(n.Config.Addr))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	context.AfterFunc(ctx, func() { connection.Close() })
	hello := &wire.Hello{Version: wire.ProtocolVersion, Cluster: n.Config.Cluster}
	if err := socket.Write[wire.Message](connection, hello, &wire.StatusRequest{ID: 1}); err != nil {
		return nil, err
	}
	for reader := socket.NewReader(connection, nil); ; {
		message, err := reader.Next()
		if err != nil {
			return nil, fmt.Errorf("%v gave no status: %w", n, err)
		}
		switch reply := message.(type) {
		case *wire.Status:
			return reply, nil
		case *wire.Result:
			return nil, fmt.Errorf("%v gave no status: %v: %s", n, reply.Code, reply.Detail)
		}
	}
}

// Statuses asks every reachable replica about itself. Those that do not answer are left out.
func (c *Cluster) Statuses(ctx context.Context) map[wire.NodeID]*wire.Status {
	var mutex sync.Mutex
	statuses := map[wire.NodeID]*wire.Status{}
	c.each(func(node *Node) error {
		if !node.Reachable() {
			return nil
		}
		status, err := node.Status(ctx)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			statuses[node.ID()] = status
		}
		return err
	})
	return statuses
}

// Leader waits until a reachable replica leads, in the latest term that any reachable replica knows of.
func (c *Cluster) Leader(ctx context.Context) (*Node, error) {
	return c.await(ctx, "a leader", func(*wire.Status, *wire.Status) bool { return true })
}

// Settle waits until there is a leader, and every reachable replica is proven and knows that leader.
func (c *Cluster) Settle(ctx context.Context) (*Node, error) {
	return c.await(ctx, "all replicas to follow one leader", func(status, leader *wire.Status) bool {
		return status != nil && status.Standing == wire.Proven && status.Leader == leader.Node
	})
}

func (c *Cluster) await(ctx context.Context, what string, good func(status, leader *wire.Status) bool) (*Node, error) {
	for {
		statuses := c.Statuses(ctx)
		leader := leaderAmong(statuses)
		done := leader != nil
		for _, node := range c.Everyone() {
			done = done && (!node.Reachable() || good(statuses[node.ID()], leader))
		}
		if done {
			return c.Node(leader.Node), nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("waiting for %s: %w", what, ctx.Err())
		case <-time.After(4 * pollPause):
		}
	}
}

func leaderAmong(statuses map[wire.NodeID]*wire.Status) (leader *wire.Status) {
	var latest wire.Term
	for _, status := range statuses {
		latest = max(latest, status.Term)
	}
	for _, status := range statuses {
		if status.Role == wire.Leader && status.Term == latest {
			leader = status
		}
	}
	return leader
}
