package record

import (
	"context"
	"math"
	"net"
	"slices"
	"syscall"
	"time"

	"tideline/assay/history"
	"tideline/client"
)

const (
	mostLargeParts  = 250
	backfillSeconds = 5 // How much of the log a backfill reads.
)

// heavyRoles use what only large appends and fast reads do: bundles of one append, and reads from several nodes at once.
var heavyRoles = []role{writers(1, (*actor).appendLarge), readers(1, (*actor).followFreely), readers(1, (*actor).backfill)}

// appendLarge makes appends of up to 250 KB, across many streams.
func (a *actor) appendLarge(ctx context.Context) {
	for serial := range a.paced(ctx, 25*breath) {
		limit, cancel := context.WithTimeout(ctx, a.shortly())
		call := a.begin(serial, history.Hasty, 1+a.random.IntN(mostLargeParts))
		receipt, err := a.log.AppendBatch(limit, client.Batch{Records: a.composeAll(call)})
		a.finish(call, receipt, err)
		cancel()
	}
}

// followFreely follows the whole log, and leaves the choice of nodes to the client.
func (a *actor) followFreely(ctx context.Context) {
	for ; ctx.Err() == nil; a.breathe(1) {
		a.read(ctx, math.MaxInt64, history.Everything, a.frontier.Load(), client.Query{Follow: true})
	}
}

// backfill reads the last few seconds of the whole log as fast as it can.
func (a *actor) backfill(ctx context.Context) {
	for range a.paced(ctx, backfillSeconds*time.Second) {
		from := a.frontier.Load()
		from -= min(from, uint64(backfillSeconds*a.Rate))
		a.read(ctx, steadyTimeout, history.Everything, from, client.Query{Linearizable: true})
	}
}

// pipelineThroughRelays is a pipelining writer that can reach no replica.
func (a *actor) pipelineThroughRelays(ctx context.Context) {
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		if !slices.Contains(a.RelayAddrs, addr) {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.EHOSTUNREACH}
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	log, err := client.New(client.Config{Addrs: a.RelayAddrs, Dial: dial, TLS: a.TLS, User: a.User, Password: a.Password})
	if err != nil {
		a.fail(err)
		return
	}
	a.log.Close()
	a.log = native{log}
	a.pipeline(ctx)
}
