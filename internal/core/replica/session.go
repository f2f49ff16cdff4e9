package replica

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/feed"
	"tideline/internal/core/storage/upkeep"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/proxy"
)

// session is a client's connection that has said Hello.
type session struct {
	// The directory's edition, and the time, at its latest Welcome.
	toldEdition uint64
	toldAt      time.Duration

	reader    *feed.Reader
	admission wire.Admission
	source    wire.Source
	openedAt  time.Duration
	// logAge is in minutes, as of then. See wire.RetryHints.ConnectedAt.
	logAge wire.Sequence
	// logEnd is how far this node had applied the log by then.
	logEnd wire.Position
	// rejected marks a connection that has been told why it is being closed. The rest of what it sent is ignored.
	rejected bool
	// told is its latest Welcome.
	told *wire.Welcome
	// watching is set once it has asked for news of the leader.
	watching bool
	// toldFounding is what its latest Pong said.
	toldFounding wire.Founding
	witness
}

func (s *session) date(shown *wire.RetryHints) {
	if shown.Established {
		return
	}
	if shown.ConnectedAt == wire.Undated {
		shown.ConnectedAt = 0 // It may be as old as the log.
		return
	}
	shown.ConnectedAt = s.logAge
}

// fillInSighting replaces wire.SightedOnConnecting.
func (r *router) fillInSighting(s *session, request *wire.AppendRequest) {
	if request.RetryHints.Sighted != wire.SightedOnConnecting {
		return
	}
	r.owner.reclaim()
	part := request.Batches[0]
	mark, _ := part.Batch.Producer()
	request.RetryHints.Sighted = r.state.Producers.EndOfRowBegunBy(mark.ID, request.Owner, part.Stream, s.logEnd)
}

func (r *Replica) fromClient(connection Connection, message wire.Message) {
	s := r.sessions[connection]
	if s == nil {
		s = &session{openedAt: r.now, reader: feed.NewReader(uint64(connection), func(reply wire.Message) { r.send(connection, reply) })}
		s.logAge = max(r.state.AgeInMinutes(), r.router.leadersAge)
		s.logEnd = r.state.LogID.End
		r.sessions[connection] = s
		r.greet(connection, message)
		return
	}
	if s.rejected {
		return
	}
	if refusal := r.users.refusalOfRead(s.admission, message); refusal != nil {
		r.send(connection, refusal)
		return
	}
	if r.edges.own != nil && r.edges.own.Take(uint64(connection), s.reader.User, message) {
		return
	}
	switch request := message.(type) {
	case wire.Write:
		if appending, isAppend := request.(*wire.AppendRequest); isAppend && appending.Check() != nil {
			refusal := *appending.Check()
			refusal.ID, refusal.UseProxy = appending.ID, r.router.wantsProxies()
			r.send(connection, &refusal)
		} else {
			bundle := wire.BundleOf(uint64(connection), request)
			bundle.Admission = s.admission
			r.router.takeWrite(s, r.router.arrive(bundle, proxy.Run{}))
		}
	case *wire.ReadRequest:
		assert.That(!r.lags(), "a read is opened only on a state that has applied all that is committed")
		if request.ReadBack == nil || r.aimReadBack(connection, request) {
			r.feed.Open(s.reader, request)
		}
	case *wire.Credit:
		r.feed.Credit(s.reader, request)
	case *wire.Cancel:
		r.feed.Cancel(s.reader, request.ID)
	case *wire.EndRequest:
		r.feed.End(s.reader, request)
	case *wire.CatalogRequest:
		r.feed.Catalog(s.reader, r.config.Cluster, r.config.Node, request)
	case *wire.Ping:
		s.wantsProofs = request.Witness
		r.excuses.withdraw(connection)
		r.feed.SetWantsProofs(s.reader, request.Witness)
		r.hearWitness(connection, request.Proof)
		if s.rejected {
			return
		}
		if r.hasNewsFor(s, r.now) {
			r.welcome(connection) // Readers ping every few seconds, and the leader's thousands of producers do not.
		}
		s.watching = s.watching || request.Watch
		r.pong(connection, request.ID)
	case *wire.IntroduceRequest:
		r.send(connection, introduce(r, request))
	case *wire.ResumeRequest:
		r.send(connection, r.resume(request))
	case *wire.StatusRequest:
		if request.CheckDisk {
			upkeep.BeginDiskCheck(r.upkeep)
		}
		status := r.Status()
		status.ID = request.ID
		r.send(connection, status)
	default:
		r.reject(connection, wire.Invalid, "that message is not a request")
	}
}

// fromDoor queues a bundle's plain appends together, unless each needs a look of its own.
func (r *Replica) fromDoor(bundle *wire.UserBundle) {
	isUsual := r.rejectedSessions == 0 && r.router.admitsUnseen()
	for w := range r.router.take(bundle, proxy.Run{}, isUsual) {
		if s := r.sessions[w.origin().connection]; s != nil && !s.rejected {
			r.router.takeWrite(s, w)
		}
	}
}

// aimReadBack points a read at the batch that it names. If there is none, it answers and reports false.
func (r *Replica) aimReadBack(connection Connection, request *wire.ReadRequest) bool {
	back := request.ReadBack
	offsets, until := r.state.Producers.LatestBatches(back.Producer, r.sessions[connection].reader.User, back.Stream)
	switch {
	case r.node.Standing() != wire.Proven:
		// The feed would say Unavailable, which the door takes for lost entries, and for which it fails the batch for good.
		r.send(connection, &wire.Result{ID: request.ID, Code: wire.Busy, Detail: "this replica has not caught up since it started"})
		return false
	case until != back.Until:
		r.send(connection, &wire.Result{ID: request.ID, Code: wire.Busy, Detail: "this node and the leader differ on the producer's last batch"})
		return false
	case back.Back >= len(offsets):
		r.send(connection, &wire.Result{ID: request.ID, Code: wire.OK})
		return false
	}
	request.Streams, request.Origin, request.From = []string{back.Stream}, wire.FromOffset, uint64(offsets[back.Back])
	return true
}

func (r *Replica) greet(connection Connection, message wire.Message) {
	switch hello, isHello := message.(*wire.Hello); {
	case !isHello:
		r.reject(connection, wire.Invalid, "a connection must begin with a Hello")
	case hello.Cluster != 0 && hello.Cluster != r.config.Cluster:
		code := wire.WrongCluster
		if slices.Contains(r.Forebears(), hello.Cluster) {
			code = wire.Superseded
		}
		r.reject(connection, code, fmt.Sprintf("the client knows cluster %v, but this is cluster %v: "+
			"either the address is wrong, or the log was restored and entries may have been lost", hello.Cluster, r.config.Cluster))
	default:
		s := r.sessions[connection]
		s.reader.User, s.admission, s.source = hello.User(), hello.Admission(), hello.Source()
		r.welcome(connection)
	}
}

func (r *Replica) reject(connection Connection, code wire.Code, detail string) {
	r.sessions[connection].rejected = true
	r.rejectedSessions++
	r.replies = append(r.replies, ToClient{Connection: connection, Message: &wire.Result{Code: code, Detail: detail}, Close: true})
}

func (r *Replica) endSession(connection Connection) {
	if s := r.sessions[connection]; s != nil {
		if s.rejected {
			r.rejectedSessions--
		}
		r.feed.Close(s.reader)
		delete(r.sessions, connection)
		delete(r.exposures.bySession, connection)
	}
}

func (r *Replica) send(connection Connection, message wire.Message) {
	r.preface(connection, message)
	r.replies = append(r.replies, ToClient{Connection: connection, Message: message})
}

// preface sends what a client must have seen before a reply.
func (r *Replica) preface(connection Connection, reply wire.Message) {
	if s := r.sessions[connection]; s != nil && s.wantsProofs {
		r.announceFounding(s, connection, reply)
		r.offerProof(s, connection, reply)
	}
}
