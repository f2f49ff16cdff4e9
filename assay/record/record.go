// Package record loads a cluster through its doors, as users would, and writes down all that it sends and gets
// back. It judges only what one answer shows by itself, such as whether an entry has the bytes that its name calls for.
package record

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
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
	// DoorRate, unless it is zero, adds clients of the HTTP and Kafka doors. It is the Kafka producers' appends a second.
	DoorRate int
	// OwnClientIDs names each Kafka producer apart. Otherwise the log takes one machine's producers for one client.
	OwnClientIDs bool
	// RelayAddrs, if there are any, adds pipelining writers that can reach only these. They are held to promise 5, so
	// the faults must leave one of them sound.
	RelayAddrs []string
	// Rest, unless it is zero, is for replicas that have little processor time. There is then only one client of each
	// kind beside the pipelining writers, and those that would call again at once wait this long.
	Rest time.Duration

	TLS            *tls.Config
	User, Password string
}

const (
	actorsPerMachine = 10_000
	retriers         = 4
	fencers          = 2
	probers          = 6
	relayWriters     = 8
	patience         = time.Minute // For what has no promised deadline, once the faults have ended.
	breath           = 10 * time.Millisecond
)

type recorder struct {
	Load
	actors   uint32
	frontier atomic.Uint64 // An index that the log is known to have reached.
	end      atomic.Uint64 // Where the log ended after the last append. Zero until then.
	replicas atomic.Pointer[[]client.Member]
	web      *http.Client

	mutex sync.Mutex
	err   error
}

// actor is one writer or reader, with a client and a file of its own.
type actor struct {
	*recorder
	number uint32
	random *rand.Rand
	door   history.Door
	log    connection
	file   *history.File
}

// connection is what the native and HTTP doors have in common. Kafka's actors make clients of their own.
type connection interface {
	AppendBatch(context.Context, client.Batch) (client.Receipt, error)
	LastSequence(ctx context.Context, clientID string) (uint64, error)
	Retire(ctx context.Context, clientID string) error
	End(ctx context.Context, streams ...string) (client.End, error)
	open(ctx context.Context, from uint64, query client.Query) (reader, error)
	Close() error
}

type reader interface {
	Next(context.Context) (client.Entry, error)
	Position() uint64
	Close()
}

type native struct{ *client.Client }

func (n native) open(ctx context.Context, from uint64, query client.Query) (reader, error) {
	query.From = client.AtIndex(from)
	return n.Open(ctx, query)
}

// role is a number of like actors.
type role struct {
	count  int
	create func(dir string, number uint32) *history.File
	act    func(*actor, context.Context)
}

func writers(count int, act func(*actor, context.Context)) role {
	return role{count, history.CreateAppends, act}
}

func readers(count int, act func(*actor, context.Context)) role {
	return role{count, history.CreateReads, act}
}

// Run appends until the context ends, and returns once the readers have caught up. The faults must end first.
//
// An actor's choices follow from its number, so new roles go last: the earlier ones then do as they always have.
func Run(writing context.Context, load Load) error {
	if err := os.MkdirAll(load.Dir, 0o755); err != nil {
		return err
	}
	r := &recorder{Load: load}
	r.replicas.Store(&[]client.Member{{}})
	r.web = &http.Client{Transport: &http.Transport{TLSClientConfig: r.TLS.Clone(), MaxIdleConnsPerHost: 64}}
	defer r.web.CloseIdleConnections()
	reading, stopReading := context.WithCancel(context.WithoutCancel(writing))
	defer stopReading()

	var busy, following sync.WaitGroup
	common := []role{writers(retriers, (*actor).retry), writers(fencers, (*actor).fence), writers(1, (*actor).trespass),
		readers(1, (*actor).askForEnds), readers(probers, (*actor).probe), readers(1, (*actor).browse)}
	r.start(writing, &busy, history.Native, writers(load.Writers, (*actor).pipeline))
	r.start(writing, &busy, history.Native, r.thinned(common)...)
	r.start(writing, &busy, history.Native, readers(load.Followers, (*actor).followStream))
	r.start(reading, &following, history.Native, readers(1, (*actor).followEverything))
	busy.Go(func() { r.watchMembers(writing) })
	if load.DoorRate > 0 && r.awaitMembers(writing) {
		r.start(writing, &busy, history.HTTP, r.thinned(append(common, webRoles...))...)
		r.start(writing, &busy, history.Kafka, r.thinned(kafkaRoles)...)
		r.start(writing, &busy, history.HTTP, writers(1, (*actor).contend))
	}
	if load.Rest == 0 {
		r.start(writing, &busy, history.Native, writers(2, (*actor).contend))
		r.start(writing, &busy, history.Native, heavyRoles...)
	}
	if len(load.RelayAddrs) > 0 {
		r.start(writing, &busy, history.Native, writers(relayWriters, (*actor).pipelineThroughRelays))
	}
	busy.Wait()

	defer time.AfterFunc(2*patience, stopReading).Stop()
	r.start(reading, &busy, history.Native, readers(1, (*actor).findEnd))
	busy.Wait()
	for _, replica := range *r.replicas.Load() {
		r.start(reading, &following, history.Native, readers(1, func(a *actor, ctx context.Context) {
			a.reread(ctx, replica.ID)
		}))
	}
	following.Wait()
	return r.err
}

func (r *recorder) thinned(roles []role) (thin []role) {
	for _, role := range roles {
		role.count = r.fewer(role.count)
		thin = append(thin, role)
	}
	return thin
}

func (r *recorder) fewer(count int) int {
	if r.Rest > 0 {
		return 1
	}
	return count
}

func (r *recorder) start(ctx context.Context, group *sync.WaitGroup, door history.Door, roles ...role) {
	for _, role := range roles {
		for range role.count {
			r.actors++
			number := r.Machine*actorsPerMachine + r.actors
			a := &actor{recorder: r, number: number, random: rand.New(rand.NewPCG(r.Seed, uint64(number))), door: door,
				file: role.create(r.Dir, number)}
			a.log = a.connect("")
			group.Go(func() {
				role.act(a, ctx)
				a.log.Close()
				r.fail(a.file.Close())
			})
		}
	}
}

func (a *actor) connect(clientID string) connection {
	if a.door == history.HTTP {
		return webClient{a, clientID}
	}
	return native{a.newClient(clientID)}
}

func (r *recorder) newClient(clientID string) *client.Client {
	log, err := client.New(client.Config{Addrs: r.Addrs, ClientID: clientID, BufferBytes: 9 << 20,
		TLS: r.TLS, User: r.User, Password: r.Password})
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

// watchMembers keeps the list of replicas and relays to read from true while they come and go.
func (r *recorder) watchMembers(ctx context.Context) {
	log := r.newClient("")
	defer log.Close()
	for ; ctx.Err() == nil; r.breathe(20) {
		status, err := log.Status(ctx)
		if err != nil || status.Leader == 0 || len(status.Nodes) == 0 {
			continue
		}
		var replicas []client.Member
		for _, node := range status.Nodes {
			replicas = append(replicas, node.Member)
		}
		r.replicas.Store(&replicas)
	}
}

// awaitMembers reports whether the addresses of the other doors have come to be known.
func (r *recorder) awaitMembers(ctx context.Context) bool {
	for ; ctx.Err() == nil; r.breathe(1) {
		if (*r.replicas.Load())[0].ID != 0 {
			return true
		}
	}
	return false
}

func (r *recorder) breathe(breaths time.Duration) { time.Sleep(breaths*breath + r.Rest) }

func (a *actor) anyReplica() client.Member {
	replicas := *a.replicas.Load()
	return replicas[a.random.IntN(len(replicas))]
}

// shortly is a timeout from 2 ms to 1 s, so that calls end at every stage of their work.
func (a *actor) shortly() time.Duration { return 2 * time.Millisecond << a.random.IntN(10) }
