// Package broker plays a Kafka broker to one connection, and a native client to the replica. It is pure: requests,
// the replica's replies and the time go in, and [Effects] come out.
//
// Responses must leave in the order of their requests. Kafka gets that by working on one request at a time, which
// limits a producer to one batch for each commit. Here a produce begins as soon as it arrives, and only its response
// waits. So does a request for latest offsets that has only its like before it. Any other begins when it is the oldest.
package broker

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/quirks"
	"tideline/internal/core/wire"
)

const (
	// maxExchanges bounds how far a connection is read ahead.
	maxExchanges = 256
	// manyPartitions is more than a request may name and still count as small.
	manyPartitions = 32
	// patience bounds the wait for a replica that does not answer, as when its disk hangs.
	patience = 30 * time.Second
	// Never is the WakeAt of a conversation that waits for no time.
	Never = time.Duration(1<<63 - 1)
)

// ErrUnavailable is in the reason for a hang-up that is no fault of the client's, and that it should simply retry.
var ErrUnavailable = errors.New("this node cannot answer now")

// Config is what is decided about one conversation.
type Config struct {
	Node wire.NodeID
	// Cluster matters only if it is a rehearsal, which a client must name in its client.id.
	Cluster wire.ClusterID
	// CreateTopics creates a topic when a client first asks about it, if the client allows that.
	CreateTopics bool
	// TopicPartitions is how many partitions a topic gets unless a client names a number. Zero means one.
	TopicPartitions int
	// MayBeProxied says that a proxy may turn a reset of the connection into an orderly close. See doWithoutCatalog.
	// The host sets it for a replica with `bind` and no security. Elsewhere it is off, since to hang up moves the client
	// sooner. See journal/decisions/kafka/kafka-default-clients.md.
	MayBeProxied bool
	// Spread is any number. Conns with different ones send their consumers to different followers.
	Spread int
	// NextTurn counts from 0, for all of a door's conversations together. It spreads clients over the nodes.
	NextTurn func() int
	// SpareID takes a producer ID that the log issued earlier and nobody has had, if the door has one. It may be nil.
	SpareID func() (id int64, found bool)
	// Progress may be nil. Every search then begins afresh.
	Progress Progress
	// Removals gives the stamp in the replica's latest effects. It may be nil only if nothing is ever removed.
	Removals func() wire.RemovalStamp
	// LatestFrame gives that of the replica's latest effects. If it is nil, no change is ever taken for late.
	LatestFrame func() wire.LogID
	// Connection is drawn at random.
	Connection uint64
	// Labelled may be nil. Each consumer of the whole log then has its batches made for it alone.
	Labelled Labelled
	// TopicNames may be nil. Each connection that fetches by ID then searches for its own names.
	TopicNames TopicNames
	// Contests is shared by the user's conversations, which must have one clock. If it is nil each waits afresh.
	Contests quirks.Contests
	// Host is a checksum of the client's address, without its port.
	Host uint32
	// Software is what the client called itself before its login, if there was one.
	Software string
	// Crowded sends a consumer elsewhere at its first fetch. Otherwise it is served for a while first.
	Crowded bool
	// HasUsers says that the cluster has security.
	HasUsers bool
	// UnixMillis is this node's date. It is needed only with HasUsers, and to list transactions by their age.
	UnixMillis func() int64
	// Rights are the user's, and may grow between two calls. Nil allows all.
	Rights *access.Rights
	// MayDeny says whether this node knows that the user has no more than those. Nil is always.
	MayDeny func() bool
	// DeniedGroup is told of each group that the user is refused. It may be nil, and must be if MayDeny is.
	DeniedGroup func(group string)
	// ShortOfMemory says whether the user's replies are piling up, so that nothing should be read ahead, and little kept.
	// Nil is never.
	ShortOfMemory func() bool
	// Expires says that this node is set to give up old entries, which the log of a new cluster does not say yet.
	Expires bool
}

// Conn is the state of one connection. Only one thread may call it at a time.
type Conn struct {
	config Config
	now    time.Duration

	exchanges   []*exchange // In the order of their requests.
	unbegun     int
	lastID      wire.RequestID
	questions   questions
	fetcher     fetcher
	resubmitted int           // How many times one has been sent again.
	comparisons []*comparison // The first is under way.
	backlog     backlog
	neglect     neglect
	origins     origins
	client      quirks.Client
	producerIDs producerIDs
	steering    steering
	txnDesk     txnDesk
	groupDesk   groupDesk

	exchangeBytes int // The sum of the exchanges' bytes.

	welcome  *wire.Welcome // The replica's latest.
	served   bool          // Some request other than ApiVersions has been answered.
	hasSaved bool          // Some batch was new to the log.
	parting  error         // If not nil, why it will hang up once it has answered the requests that have begun.
	leaving  error         // If not nil, why it will hang up once it has answered every request.

	effects Effects
}

// Effects is what a conversation wants done. The slices are valid until its next call.
type Effects struct {
	ToReplica []wire.Message
	ToClient  []protocol.Response
	// ToCoordinator, if not nil, must be answered by a call of FromCoordinator.
	ToCoordinator *protocol.Request
	// HangUp, if not nil, is why to close the connection once ToClient is sent. Every client then tries again,
	// knowing that it does not know what became of its requests.
	HangUp error
	// WakeAt is when to call Flush again if nothing else happens first.
	WakeAt time.Duration
}

// exchange is a request and its response, which is complete once the exchange has begun and awaits nothing.
type exchange struct {
	protocol.Request
	response  kmsg.Response // Nil if the client wants none.
	amend     func()        // If not nil, completes the coordinator's response.
	bytes     int           // About how much memory the request and the response hold.
	arrivedAt time.Duration
	headAt    time.Duration // When its first piece arrived.
	neglected time.Duration // Before it arrived.
	begun     bool
	awaited   int
	refusals  int // Of catalogs.
	deadline  time.Duration
	resume    func() // If not nil, it is called at resumeAt.
	resumeAt  time.Duration
	ticket    *sharedTicket // Nil unless it changes topics.

	inPieces   bool // It is a long produce, and Request is its latest piece.
	awaitsLull bool // Its response is held back. See backlog.
	produce    quirks.Produce
}

// New begins a conversation.
func New(config Config) *Conn {
	config.TopicPartitions = max(1, config.TopicPartitions)
	if config.Rights == nil {
		config.Rights = new(access.All())
	}
	if config.Removals == nil {
		config.Removals = func() (none wire.RemovalStamp) { return none }
	}
	c := &Conn{config: config, origins: newOrigins(&config)}
	c.fetcher, c.txnDesk.Conn, c.groupDesk.Conn = newFetcher(c), c, c
	c.client = quirks.NewClient(config.Contests)
	c.client.Recognize(config.Software)
	c.tell(&wire.Hello{Version: wire.ProtocolVersion})
	return c
}

// Full reports that the connection should not be read for now. So a produce that is read begins at once.
func (c *Conn) Full() bool { return len(c.exchanges) >= maxExchanges || c.unbegun > 0 }

// HasOnlyLatest reports whether all that the conversation has left to do is for so many of its latest requests.
func (c *Conn) HasOnlyLatest(requests int) bool {
	reads := c.fetcher.cursors
	return len(c.exchanges) <= requests && len(reads) <= manyPartitions && !slices.ContainsFunc(reads, (*cursor).isWholeLog)
}

// Held is about how much memory the conversation holds. A response counts until Flush has returned it.
func (c *Conn) Held() int {
	return c.exchangeBytes + c.fetcher.held + c.fetcher.catalogBytes + c.client.Bytes() + c.groupDesk.subscriber.bytes
}

func (c *Conn) isShortOfMemory() bool {
	return c.config.ShortOfMemory != nil && c.config.ShortOfMemory()
}

func (c *Conn) grow(x *exchange, bytes int) {
	x.bytes += bytes
	c.exchangeBytes += bytes
}

// Laborious reports whether a request, however small, may take far longer to serve than to read: it has batches
// expanded or encoded anew, or makes each fetch a walk over many partitions.
func Laborious(request protocol.Request) bool {
	switch request := request.Body.(type) {
	case *kmsg.ProduceRequest:
		return slices.ContainsFunc(request.Topics, func(topic kmsg.ProduceRequestTopic) bool {
			return slices.ContainsFunc(topic.Partitions, func(part kmsg.ProduceRequestTopicPartition) bool {
				return wire.Batch(part.Records).Compressed() || hasRaisedEpoch(part.Records)
			})
		})
	case *kmsg.FetchRequest:
		partitions := 0
		return slices.ContainsFunc(request.Topics, func(topic kmsg.FetchRequestTopic) bool {
			partitions += len(topic.Partitions)
			return topic.Topic == wire.WholeLogTopic || topic.TopicID == wholeLogID || partitions > manyPartitions
		})
	case *kmsg.ConsumerGroupHeartbeatRequest:
		return true // Its member may have a pattern, to be tried on every topic.
	case *kmsg.CreateACLsRequest, *kmsg.DeleteACLsRequest:
		return true
	case *kmsg.EndTxnRequest:
		return request.Commit
	case *kmsg.ListOffsetsRequest:
		return slices.ContainsFunc(request.Topics, func(topic kmsg.ListOffsetsRequestTopic) bool {
			return slices.ContainsFunc(topic.Partitions, func(part kmsg.ListOffsetsRequestTopicPartition) bool {
				return part.Timestamp != latest
			})
		})
	}
	return false
}

// hasRaisedEpoch reports whether a batch's producer has, so that others may be read back and expanded. See comparison.
func hasRaisedEpoch(batch wire.Batch) bool {
	if len(batch) < wire.BatchHeaderBytes {
		return false
	}
	mark, idempotent := batch.Producer()
	return idempotent && mark.Epoch > 0
}

// FromClient takes in a request.
func (c *Conn) FromClient(now time.Duration, request protocol.Request) {
	c.now, c.backlog.lastArrival = now, now
	if last := len(c.exchanges) - 1; last >= 0 && c.exchanges[last].Unfinished {
		c.produceMore(c.exchanges[last], request)
		return
	}
	if c.parting != nil {
		return
	}
	isGreeting := request.Body.Key() == kmsg.ApiVersions.Int16() // Its header is not read if its version is unknown.
	if cluster := c.config.Cluster; cluster.IsRehearsal() && !isGreeting && !strings.Contains(request.Client, cluster.String()) {
		c.hangUp(fmt.Errorf("this is a rehearsal, which serves only clients whose client.id contains %v", cluster))
		return
	}
	request.Origin = c.origins.of(&request, &c.client)
	x := &exchange{Request: request, arrivedAt: now, headAt: now, neglected: c.neglect.measure(now, request.Unread, len(c.exchanges) == 0)}
	if isStale(request.Body, x.neglected) {
		c.Part(fmt.Errorf("%w: a %s lay unread for %v", ErrUnavailable, kmsg.NameForKey(request.Body.Key()), x.neglected))
		return
	}
	c.exchanges = append(c.exchanges, x)
	c.grow(x, request.Bytes)
	c.unbegun++
	c.beginEarly()
}

// beginEarly lets no request overtake an earlier one's beginning.
func (c *Conn) beginEarly() {
	for c.unbegun > 0 {
		at := len(c.exchanges) - c.unbegun
		x := c.exchanges[at]
		if !isProduce(x) && !(at > 0 && asksEnds(x) && asksEnds(c.exchanges[at-1])) {
			return
		}
		c.begin(x)
	}
}

func isProduce(x *exchange) bool { return x.Body.Key() == kmsg.Produce.Int16() }

// begin is the one place that every request passes before it has any effect.
func (c *Conn) begin(x *exchange) {
	c.unbegun--
	x.begun, x.deadline = true, c.now+patience
	if fetch, isFetch := x.Body.(*kmsg.FetchRequest); isFetch {
		c.fetcher.begin(x, fetch) // Its response is of a kind of its own.
		return
	}
	x.response = x.Body.ResponseKind()
	switch request := x.Body.(type) {
	case *kmsg.ProduceRequest:
		c.produce(x, request)
	case *kmsg.ApiVersionsRequest:
		x.response = Versions(request, c.config.TopicNames)
		c.client.Recognize(request.ClientSoftwareName)
	case *kmsg.MetadataRequest:
		c.metadata(x, request)
	case *kmsg.DescribeClusterRequest:
		c.describeCluster(x, request)
	case *kmsg.FindCoordinatorRequest:
		c.groupDesk.findCoordinator(x, request)
	case *kmsg.InitProducerIDRequest:
		c.initProducer(x, request)
	case *kmsg.ListOffsetsRequest:
		c.listOffsets(x, request)
	case *kmsg.OffsetForLeaderEpochRequest:
		c.epochEnds(x, request)
	case *kmsg.OffsetFetchRequest:
		c.groupDesk.committedOffsets(x, request)
	case *kmsg.OffsetDeleteRequest:
		c.groupDesk.deleteCommittedOffsets(x, request)
	case *kmsg.OffsetCommitRequest:
		c.groupDesk.commit(x, request)
	case *kmsg.ConsumerGroupHeartbeatRequest:
		c.groupDesk.consumerHeartbeat(x, request)
	case *kmsg.ShareGroupHeartbeatRequest:
		response := x.response.(*kmsg.ShareGroupHeartbeatResponse)
		response.ErrorCode, response.ErrorMessage = protocol.UnsupportedVersion, new(noShareGroups)
	case *kmsg.SASLHandshakeRequest: // The door serves logins, if there are any: see FromLogin.
		x.response.(*kmsg.SASLHandshakeResponse).ErrorCode = protocol.IllegalSASLState
	case *kmsg.SASLAuthenticateRequest:
		x.response.(*kmsg.SASLAuthenticateResponse).ErrorCode = protocol.IllegalSASLState
	default:
		if !c.administer(x) && !c.txnDesk.transact(x) {
			c.groupDesk.coordinate(x)
		}
	}
}

// FromCoordinator takes in the response to the last ToCoordinator.
func (c *Conn) FromCoordinator(response kmsg.Response) {
	x := c.exchanges[0]
	x.response = response
	x.awaited = 0
	if mayBeOvertaken(x.Body, response) {
		c.leaving = errOvertaken
	}
	if x.amend != nil {
		x.amend()
	}
	c.grow(x, protocol.GroupResponseBytes(response))
}

// FromReplica takes in a reply, whose entries may be only lent: then the next Flush's responses are too.
func (c *Conn) FromReplica(now time.Duration, reply wire.Message) {
	c.now = now
	id := wire.ReplyID(reply)
	if result, ok := reply.(*wire.Result); ok && id == 0 {
		c.hangUp(errors.New(result.Detail))
	}
	if welcome, ok := reply.(*wire.Welcome); ok {
		c.welcome = welcome
		return
	}
	if pong, ok := reply.(*wire.Pong); ok && pong.Overtaken {
		retire(c)
		return
	} else if ok {
		c.observePong(pong)
		return
	}
	if id != 0 && id == c.steering.catalogID {
		c.evict(reply)
		return
	}
	if c.producerIDs.receive(reply) {
		return
	}
	if !c.settle(id, reply) {
		c.fetcher.receive(id, reply)
	}
}

// settle deals with the reply to a question, if that is still open.
func (c *Conn) settle(id wire.RequestID, reply wire.Message) bool {
	asked, open := c.questions.take(id)
	if open {
		asked.then(reply)
		asked.exchange.awaited--
	}
	return open
}

// Flush returns all effects since the last Flush.
func (c *Conn) Flush(now time.Duration) Effects {
	c.now, c.effects.WakeAt = now, Never
	for len(c.exchanges) > 0 && c.effects.HangUp == nil {
		x := c.exchanges[0]
		if !x.begun && c.parting != nil {
			break
		}
		if !x.begun {
			c.begin(x)
			c.beginEarly()
		}
		wakeAt := c.fetcher.advance(len(c.exchanges) > 1 || c.parting != nil)
		wakeAt = min(wakeAt, c.producerIDs.advance(now, c.config.SpareID))
		wakeAt = min(wakeAt, x.resumeIfDue(now))
		if x.awaited > 0 {
			if c.effects.WakeAt = min(wakeAt, x.deadline); now >= x.deadline {
				c.hangUp(fmt.Errorf("the replica did not answer a %s in time", kmsg.NameForKey(x.Body.Key())))
			}
			break
		}
		if x.Unfinished || x.awaitsLull && !c.drainBacklog() {
			break
		}
		if x.response != nil && c.effects.HangUp == nil {
			if x.inPieces {
				joinTopics(x.response.(*kmsg.ProduceResponse))
			}
			c.effects.ToClient = append(c.effects.ToClient, protocol.Response{Correlation: x.Correlation, Body: x.response, Bytes: x.bytes})
			c.client.Answered(now, &x.produce, x.response, func() bool { return slices.ContainsFunc(c.exchanges[1:], isProduce) })
		}
		c.served = c.served || x.Body.Key() != kmsg.ApiVersions.Int16()
		c.exchangeBytes -= x.bytes
		c.neglect.idleFrom = now
		c.exchanges = slices.Delete(c.exchanges, 0, 1)
	}
	if c.parting != nil && len(c.exchanges) == c.unbegun {
		c.hangUp(c.parting)
	}
	if c.leaving != nil && len(c.exchanges) == 0 {
		c.hangUp(c.leaving)
	}
	c.fetcher.endTurn()
	effects := c.effects
	c.effects = Effects{ToReplica: effects.ToReplica[:0], ToClient: effects.ToClient[:0], HangUp: effects.HangUp}
	return effects
}

func (c *Conn) hangUp(reason error) {
	if c.effects.HangUp == nil {
		c.effects.HangUp = reason
	}
}

func (c *Conn) tell(message wire.Message) {
	c.effects.ToReplica = append(c.effects.ToReplica, message)
}

func (c *Conn) nextID() wire.RequestID {
	c.lastID++
	return c.lastID
}

// ask sends a message, whose ID it sets, and holds the exchange until the first reply has been dealt with.
func (c *Conn) ask(x *exchange, message wire.Message, id *wire.RequestID, then func(wire.Message)) {
	*id = c.nextID()
	c.await(x, *id, then)
	c.tell(message)
}

// await holds the exchange until the next reply with this ID has been dealt with.
func (c *Conn) await(x *exchange, id wire.RequestID, then func(wire.Message)) {
	c.questions.add(question{id, x, then})
	x.awaited++
}

// pause holds the oldest exchange for a time.
func (c *Conn) pause(x *exchange, length time.Duration, then func()) {
	x.resume, x.resumeAt = then, c.now+length
	x.awaited++
}

func (x *exchange) resumeIfDue(now time.Duration) (wakeAt time.Duration) {
	resume := x.resume
	if resume != nil && now < x.resumeAt {
		return x.resumeAt
	}
	if resume != nil {
		x.resume = nil
		x.awaited--
		resume()
	}
	return Never
}

// consult asks for a catalog. A replica that cannot give one is cut off or catching up. It hangs up, because after
// any error code that would fit, clients ask the same broker again.
func (c *Conn) consult(x *exchange, request *wire.CatalogRequest, then func(*wire.Catalog)) {
	request.LongLapsed, request.EndsMayLag = c.client.NeedsDeadBrokersListed(), !needsEnds(x)
	c.ask(x, request, &request.ID, func(reply wire.Message) {
		if catalog, ok := reply.(*wire.Catalog); ok {
			c.grow(x, catalog.Size())
			then(catalog)
		} else if x.refusals++; isWorthAskingAgain(x, request) {
			c.consult(x, current(request.Topics), then)
		} else if !disown(x) {
			c.doWithoutCatalog(x, request.Topics, reply.(*wire.Result))
		}
	})
}

// current asks for some topics, with every change that was acknowledged before now.
func current(topics []string) *wire.CatalogRequest {
	return &wire.CatalogRequest{Linearizable: true, Topics: topics}
}

func mapped[From, To any](from []From, convert func(From) To) []To {
	to := make([]To, len(from))
	for i := range from {
		to[i] = convert(from[i])
	}
	return to
}
