// Package record loads a cluster through the public client, as a user would, and writes down all that it sends and gets
// back. It judges nothing, except whether an entry's bytes are the ones that its name calls for.
package record

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tideline/assay/history"
	"tideline/client"
)

// Load is one machine's share of the work.
type Load struct {
	Addrs     []string
	Dir       string
	Machine   uint32 // Different for each recorder of a history.
	Seed      uint64
	Rate      int    // Appends a second, from the pipelining writers together.
	Writers   int    // Pipelining writers. A quarter of them have short timeouts.
	Followers int    // Readers of one stream each, beside the one that reads everything.
	Reread    uint64 // How many of the last entries to read again from every replica at the end.
}

const (
	actorsPerMachine = 10_000
	retriers         = 4
	fencers          = 2
	probers          = 6
	patience         = time.Minute // For what has no promised deadline, once the faults have ended.
	breath           = 10 * time.Millisecond
)

type recorder struct {
	Load
	actors   uint32
	frontier atomic.Uint64 // An index that the log is known to have reached.
	end      atomic.Uint64 // Where the log ended after the last append. Zero until then.
	replicas atomic.Pointer[[]int]

	mutex sync.Mutex
	err   error
}

// actor is one writer or reader, with a client and a file of its own.
type actor struct {
	*recorder
	number uint32
	random *rand.Rand
	log    *client.Client
	file   *history.File
}

// Run appends until the context ends, and returns once the readers have caught up. The faults must end first.
func Run(writing context.Context, load Load) error {
	r := &recorder{Load: load}
	r.replicas.Store(&[]int{0})
	reading, stopReading := context.WithCancel(context.WithoutCancel(writing))
	defer stopReading()

	var busy, following sync.WaitGroup
	r.start(writing, &busy, load.Writers, history.CreateAppends, (*actor).pipeline)
	r.start(writing, &busy, retriers, history.CreateAppends, (*actor).retry)
	r.start(writing, &busy, fencers, history.CreateAppends, (*actor).fence)
	r.start(writing, &busy, 1, history.CreateAppends, (*actor).trespass)
	r.start(writing, &busy, 1, history.CreateReads, (*actor).askForEnds)
	r.start(writing, &busy, probers, history.CreateReads, (*actor).probe)
	r.start(writing, &busy, 1, history.CreateReads, (*actor).browse)
	r.start(writing, &busy, load.Followers, history.CreateReads, (*actor).followStream)
	r.start(reading, &following, 1, history.CreateReads, (*actor).followEverything)
	busy.Go(func() { r.watchMembers(writing) })
	busy.Wait()

	defer time.AfterFunc(2*patience, stopReading).Stop()
	r.start(reading, &busy, 1, history.CreateReads, (*actor).findEnd)
	busy.Wait()
	for _, replica := range *r.replicas.Load() {
		r.start(reading, &following, 1, history.CreateReads, func(a *actor, ctx context.Context) { a.reread(ctx, replica) })
	}
	following.Wait()
	return r.err
}

func (r *recorder) start(ctx context.Context, group *sync.WaitGroup, count int,
	create func(string, uint32) *history.File, act func(*actor, context.Context)) {
	for range count {
		r.actors++
		number := r.Machine*actorsPerMachine + r.actors
		a := &actor{recorder: r, number: number, random: rand.New(rand.NewPCG(r.Seed, uint64(number))),
			log: r.connect(""), file: create(r.Dir, number)}
		group.Go(func() {
			act(a, ctx)
			a.log.Close()
			r.fail(a.file.Close())
		})
	}
}

func (r *recorder) connect(clientID string) *client.Client {
	log, err := client.New(client.Config{Addrs: r.Addrs, ClientID: clientID, BufferBytes: 9 << 20})
	if err != nil {
		panic(err) // Only a malformed address can cause it.
	}
	return log
}

func (r *recorder) fail(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = errors.Join(r.err, err)
}

// watchMembers keeps the list of replicas to read from true while members come and go.
func (r *recorder) watchMembers(ctx context.Context) {
	log := r.connect("")
	defer log.Close()
	for ; ctx.Err() == nil; time.Sleep(20 * breath) {
		status, err := log.Status(ctx)
		if err != nil || status.Leader == 0 || len(status.Nodes) == 0 {
			continue
		}
		var replicas []int
		for _, node := range status.Nodes {
			replicas = append(replicas, node.ID)
		}
		r.replicas.Store(&replicas)
	}
}

func (a *actor) anyReplica() int {
	replicas := *a.replicas.Load()
	return replicas[a.random.IntN(len(replicas))]
}

// shortly is a timeout from 2 ms to 1 s, so that calls end at every stage of their work.
func (a *actor) shortly() time.Duration { return 2 * time.Millisecond << a.random.IntN(10) }
