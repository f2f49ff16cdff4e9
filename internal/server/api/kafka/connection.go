package kafka

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/group"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/trail"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
	"tideline/internal/server/traffic"
)

const (
	// A response over bulkyBytes, or a catalog that may give one, sets its connection apart.
	bulkyBytes        = 2 << 20
	bulkyCatalogBytes = 64 << 10
	// pieceBytes is how much a connection that is apart writes at a time. What the kernel does not take is copied.
	pieceBytes = 256 << 10
	// partingTimeout is how long a client has to take the last responses before a hang-up.
	partingTimeout = time.Second
	// greetingTimeout bounds the wait for a replica that takes in nothing. The connection is not read meanwhile.
	greetingTimeout = 30 * time.Second
)

// Buffers are borrowed for the length of one write, so an idle connection has none.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// connection drives one conversation. Its reading side takes in requests, and its writing side takes in the replica's
// replies and sends the responses. Whichever has an event takes a turn.
type connection struct {
	door    *door
	socket  net.Conn
	session *session.Session
	user    *security.User
	// answerTo is how the coordinator finds the connection. A call may outlive that by half an hour, and must not keep it.
	answerTo *atomic.Pointer[connection]
	round    *poll.Round // Its poller's, or nil.

	seat
	replies   []wire.Message
	unhandled bool // The poller has left replies for the connection's own goroutine.
	writing   []protocol.Response
	inserts   []protocol.Insert // Of the buffer that is being written, if the connection is apart.

	mutex                       sync.Mutex
	eased                       sync.Cond // Signalled whenever there may be room for a request.
	conversation                *broker.Conn
	rights                      access.Rights // The conversation's, as of this turn. They are a copy of latestRights.
	latestRights                *access.Rights
	partingLimit                *time.Timer         // Nil until the login has ended.
	responses                   []protocol.Response // Not yet taken by the writing side.
	responseBytes, writingBytes int                 // Of those, and of the ones that it is sending.
	held                        int                 // What the session was last told that the connection holds.
	alarm                       *time.Timer
	alarmAt                     time.Duration
	ended                       bool
	hungUp                      error
}

func (d *door) admit(client net.Conn, done func()) {
	reader := socket.NewReader(client, nil) // A login is too short to need an allowance.
	login := &login{ctx: gate.Context(client), keyring: d.keyring, reader: reader, client: client, names: d.config.TopicNames}
	var user *security.User
	err := socket.AcceptHandshake(login.ctx, client)
	if err == nil && listenerOf(client).TakesCertificates() {
		user, err = d.keyring.AuthenticateConnection(client)
	} else if err == nil {
		user, err = login.run()
	}
	if err == nil {
		if err = gate.AdmitUser(client, user.Name); err != nil {
			_ = login.finish() // A hang-up before that answer would look like a wrong password.
		}
	}
	part := func(reason error) {
		defer done()
		if errors.Is(reason, broker.ErrUnavailable) {
			socket.Reset(client)
		} else {
			socket.Linger(client)
		}
	}
	if err == nil {
		d.converse(client, reader, user, login, part)
		return
	}
	if !errors.Is(err, io.EOF) {
		gate.Complain(client, err)
		d.hub.RejectLogin(traffic.Kafka, client.RemoteAddr().String(), err)
	}
	part(err)
}

// converse may return before the conversation is over. It then calls part, with the reason if it hung up.
func (d *door) converse(client net.Conn, reader *socket.Reader, user *security.User, login *login, part func(reason error)) {
	c := &connection{door: d, socket: client, user: user, alarmAt: broker.Never, round: poll.RoundOf(client)}
	c.seat.init()
	c.eased.L = &c.mutex
	d.spareIDs.start()
	c.session = d.hub.OpenUnwatched(user, traffic.Kafka, func() {
		client.SetReadDeadline(time.Now())
		client.SetWriteDeadline(time.Now().Add(partingTimeout))
	})
	c.session.SetAddress(client.RemoteAddr().String())
	c.session.SetListener(listenerOf(client))
	c.session.ChargeReader(reader)
	poll.ChargeTo(client, user.Name)
	c.answerTo = new(atomic.Pointer[connection])
	c.answerTo.Store(c)
	config := d.config
	config.Spread, config.Rights = int(d.connections.Add(1)), &c.rights
	config.Software, config.Host = login.software, wire.Checksum([]byte(c.host()))
	if config.HasUsers = d.keyring != nil; config.HasUsers {
		config.MayDeny = func() bool { return d.keyring.MayDeny(user, c.latestRights) }
		config.DeniedGroup = func(group string) { c.session.Deny(trail.UseGroup, group, "") }
	}
	config.UnixMillis = func() int64 { return time.Now().UnixMilli() }
	config.Contests = d.contestsOf(user.Name)
	config.ShortOfMemory = c.session.ShortOfMemory
	config.Crowded = d.open.Add(1) > crowd
	config.Connection = rand.Uint64()
	c.conversation = broker.New(config)
	c.alarm = time.AfterFunc(broker.Never, func() {
		c.compute(func() { c.interject(func(time.Duration) { c.alarmAt = broker.Never }) })
	})
	if !c.greet() || login.finish() != nil {
		c.session.End(nil)
	}
	c.session.OnReply(c.ring)

	c.lendWrites()
	unwatch := user.OnAccountChange(c.accountChanged)
	requests := &intake{connection: c, reader: reader, renewal: renewal{keyring: d.keyring, user: user}, finish: func(err error) {
		unwatch()
		if errors.Is(err, protocol.ErrRefused) {
			d.log.Warn("closing a Kafka connection", "client", client.RemoteAddr(), "error", err)
		}
		reader.Close()
		part(c.close())
	}}
	reader.OnTrickle(requests.trickled)
	requests.run()
}

// close follows the end of the reading side, and returns the reason if the conversation hung up.
func (c *connection) close() error {
	c.session.End(nil)
	<-c.written
	c.answerTo.Store(nil)
	c.alarm.Stop()
	c.session.Close()
	c.door.open.Add(-1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hungUp
}

// greet waits until the replica has dated the connection, and reports whether it has. The client gets neither the end of its
// login nor its ApiVersions before that. So whenever this node freezes, a client that waits for them sends no produce that is
// older than the date. See wire.RetryHints.ConnectedAt.
func (c *connection) greet() bool {
	c.interject(func(time.Duration) {}) // The conversation begins with its Hello.
	timeout := time.AfterFunc(greetingTimeout, func() {
		c.session.End(&wire.Result{Code: wire.Unavailable, Detail: "the replica did not answer a greeting in time"})
	})
	defer timeout.Stop()
	replies := c.session.Receive(nil)
	c.interject(func(now time.Duration) {
		for _, reply := range replies {
			c.conversation.FromReplica(now, reply)
		}
	})
	return slices.ContainsFunc(replies, isWelcome)
}

func isWelcome(reply wire.Message) bool {
	_, ok := reply.(*wire.Welcome)
	return ok
}

// liftDeadline must not lift the one that the end of the session sets.
func (c *connection) liftDeadline() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.ended {
		c.socket.SetReadDeadline(time.Time{})
	}
}

// hasRoom is false while responses wait, so a client that does not read them holds up only itself.
func (c *connection) hasRoom(mayWait bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.ended && (c.conversation.Full() || len(c.responses) > 0) {
		if !mayWait {
			return false
		}
		c.eased.Wait()
	}
	return !c.ended
}

// respond reports whether the connection goes on. On a poller's thread it may set the connection apart instead.
func (c *connection) respond(duty *poll.Duty) (open bool) {
	onPoller := duty == c.lent
	for open = true; open && !duty.Backlogged(); {
		if !c.unhandled {
			c.replies, open = c.session.Borrow(c.replies, math.MaxInt)
		}
		c.unhandled = onPoller && slices.ContainsFunc(c.replies, isBulkyCatalog)
		if c.unhandled {
			c.markApart()
			return true
		}
		var buffer *[]byte
		var taken bool
		if onPoller {
			buffer, taken = c.nextResponses(bulkyBytes, c.submitOnPoller, nil)
		} else {
			c.compute(func() { buffer, taken = c.nextResponses(math.MaxInt, c.session.Submit, &c.inserts) })
		}
		if !taken {
			c.markApart()
			return true
		}
		if buffer != nil && c.write(buffer, onPoller) != nil {
			return false
		}
		if buffer == nil && len(c.replies) == 0 {
			break
		}
	}
	return open
}

func isBulkyCatalog(reply wire.Message) bool {
	catalog, ok := reply.(*wire.Catalog)
	return ok && catalog.Size() > bulkyCatalogBytes
}

// nextResponses takes in the replies, and encodes the responses that are ready unless they exceed mostBytes. All that
// was written before has gone by now. The buffer is nil if there is nothing to write.
func (c *connection) nextResponses(mostBytes int, submit submitter, inserts *[]protocol.Insert) (buffer *[]byte, taken bool) {
	c.mutex.Lock()
	if c.writingBytes = 0; inserts != nil {
		c.charge() // Or a large response that has gone would still keep the conversation from reading ahead.
	}
	if len(c.replies) > 0 {
		c.turn(submit, func(now time.Duration) {
			for _, reply := range c.replies {
				c.conversation.FromReplica(now, reply)
			}
		})
	} else {
		c.charge()
	}
	taken = c.responseBytes <= mostBytes
	if taken {
		c.writing, c.responses = c.responses, c.writing[:0]
		c.writingBytes = c.responseBytes
		c.responseBytes = 0
		c.eased.Signal()
	}
	c.mutex.Unlock()
	if !taken || len(c.writing) == 0 {
		return nil, taken
	}

	buffer = writeBuffers.Get().(*[]byte)
	*buffer = (*buffer)[:0]
	for _, response := range c.writing {
		*buffer = protocol.EncodeAround(*buffer, response, inserts)
	}
	clear(c.writing)
	return buffer, true
}

// charge tells the session what the connection holds. The caller holds the mutex.
func (c *connection) charge() {
	before := c.held
	c.held = c.conversation.Held() + c.responseBytes + c.writingBytes
	if c.held == before || c.session.Hold(c.held) || c.held < before {
		return
	}
	c.dropLargeResponses()
}

// dropLargeResponses is for a session that has ended. If that was for its memory, encoding them would take more.
func (c *connection) dropLargeResponses() {
	if c.responseBytes > largeBytes {
		c.responses = nil
		c.responseBytes = 0
		c.ended = true
	}
}

// compute runs a step as one of the user's workers, if the connection is apart. Once the session has ended there
// is no worker to be had, so the conversation takes no more turns, and the step only sends what is small and ready.
func (c *connection) compute(step func()) {
	if !c.apart.Load() {
		step()
		return
	}
	if c.session.Compute(step) {
		return
	}
	c.mutex.Lock()
	c.ended = true
	c.dropLargeResponses()
	c.mutex.Unlock()
	step()
}

// submitter gives messages to the replica, in the way that suits the calling thread.
type submitter func(...wire.Message) bool

// gather puts produces in one bundle with those of the poller's other connections.
func (c *connection) gather(messages ...wire.Message) bool {
	return c.session.Gather(c.round, messages...)
}

// submitOnPoller is for the writing side. What that sends again must not overtake what has been gathered, nor wait in a bundle
// while the reading side, which may have left the poller, sends more.
func (c *connection) submitOnPoller(messages ...wire.Message) bool {
	c.session.StopGathering(c.round)
	return c.session.Submit(messages...)
}

// interject takes a turn for anything but the writing side, and tells that of any responses.
func (c *connection) interject(event func(now time.Duration)) { c.interjectBy(c.session.Submit, event) }

func (c *connection) interjectBy(submit submitter, event func(now time.Duration)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.turn(submit, event); len(c.responses) > 0 {
		c.ring()
	}
	c.eased.Signal()
}

// turn gives the conversation an event and carries out the effects. The caller holds the mutex.
func (c *connection) turn(submit submitter, event func(now time.Duration)) {
	if c.ended {
		return
	}
	if latest := c.user.Rights(); latest != c.latestRights {
		c.rights, c.latestRights = *latest, latest
	}
	now := c.door.now()
	event(now)
	effects := c.conversation.Flush(now)
	if len(effects.ToReplica) > 0 {
		submit(effects.ToReplica...)
	}
	if effects.ToCoordinator != nil {
		c.callCoordinator(*effects.ToCoordinator)
	}
	if effects.WakeAt < c.alarmAt {
		c.alarmAt = effects.WakeAt
		c.alarm.Reset(effects.WakeAt - now)
	}
	c.responses = append(c.responses, effects.ToClient...)
	for _, response := range effects.ToClient {
		c.responseBytes += response.Bytes
	}
	c.charge()
	if effects.HangUp != nil {
		c.ended = true
		c.hungUp = effects.HangUp
		c.door.log.Debug("hanging up on a Kafka client", "client", c.socket.RemoteAddr(), "reason", effects.HangUp)
		c.session.End(nil)
	}
	clear(effects.ToReplica)
	clear(effects.ToClient)
}

func (c *connection) callCoordinator(request protocol.Request) {
	answerTo := c.answerTo
	answer := func(response kmsg.Response) {
		if c := answerTo.Load(); c != nil {
			go c.compute(func() { c.interject(func(time.Duration) { c.conversation.FromCoordinator(response) }) })
		}
	}
	if !c.door.groups.call(group.Call{Request: request, Host: "/" + c.host(), User: c.session.User(), Answer: answer}) {
		c.session.End(&wire.Result{Code: wire.Busy, Detail: "this user has too many requests waiting for the coordinator"})
	}
}

// write sends a buffer and gives it back. On a poller's thread it cannot block, and what is left over is kept for it.
func (c *connection) write(buffer *[]byte, onPoller bool) error {
	defer func() {
		if cap(*buffer) <= 2*bulkyBytes { // Or every connection that stalls could be holding one of the largest.
			writeBuffers.Put(buffer)
		}
	}()
	if onPoller {
		return socket.WriteCorked(c.socket, *buffer)
	}
	inserts, written := c.inserts, 0
	defer clear(inserts)
	c.inserts = inserts[:0]
	for _, insert := range inserts {
		if err := c.writePieces((*buffer)[written:insert.At]); err != nil {
			return err
		}
		if err := c.writePieces(insert.Batch); err != nil {
			return err
		}
		written = insert.At
	}
	return c.writePieces((*buffer)[written:])
}

func (c *connection) writePieces(data []byte) error {
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := socket.WriteCorked(c.socket, piece); err != nil {
			return err
		}
		c.session.Moved()
	}
	return nil
}

func (c *connection) host() string {
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	return host
}
