package wire

import "time"

// RequestID pairs a reply with its request. The client chooses it, and does not reuse it on a connection.
// A Result with ID 0 is about the connection itself, which then closes.
type RequestID uint64

// ReplyID is the request that a reply answers, or 0.
func ReplyID(reply Message) RequestID {
	switch reply := reply.(type) {
	case *Result:
		return reply.ID
	case *Entries:
		return reply.ID
	case *Seeking:
		return reply.ID
	case *End:
		return reply.ID
	case *Catalog:
		return reply.ID
	case *Pong:
		return reply.ID
	case *Status:
		return reply.ID
	}
	return 0
}

// Login comes before the Hello where a door has security, and only inside TLS. It is answered only if it fails.
type Login struct{ User, Password string }

// TokenLogin is a Login by a bearer token.
type TokenLogin struct{ Token string }

const tagTokenLogin = 194

func (*TokenLogin) messageTag() uint8 { return tagTokenLogin }
func (l *TokenLogin) Fields(c *Codec) { c.Text(&l.Token) }

// Hello is a client's first message. It may send more without waiting for the Welcome.
type Hello struct {
	Version uint32
	Cluster ClusterID // The history that the client has seen so far, or 0. Any other cluster turns it away.

	user      string
	admission Admission
	source    Source
}

// SetSource is how a session tells the replica where the client is. That is never sent.
func (h *Hello) SetSource(source Source) { h.source = source }

// Source is what SetSource was given.
func (h *Hello) Source() Source { return h.source }

// SetAdmission is how a session tells the replica by which account it judges the client. That is never sent.
func (h *Hello) SetAdmission(admission Admission) { h.admission = admission }

// Admission is what SetAdmission was given.
func (h *Hello) Admission() Admission { return h.admission }

// SetUser is how a session tells the replica who logged in. That is never sent, so a client cannot claim it.
func (h *Hello) SetUser(name string) { h.user = name }

// User is what SetUser was given. It is empty without security.
func (h *Hello) User() string { return h.user }

// Welcome accepts a Hello. It comes again, unasked, whenever the members change, and before a Pong if the
// relays have.
type Welcome struct {
	Cluster ClusterID
	Node    NodeID
	Leader  NodeID
	Members []Member
	Relays  []Member // With only their IDs and native addresses.
	Layout  Layout
	// Forebears are the dead clusters that this one carries on from. Some of their replicas may still be running.
	Forebears []ClusterID
	// LogAge is in minutes, as of the Hello. See RetryHints.ConnectedAt.
	LogAge Sequence
	// Removed lists the replicas whose removal is committed. Their keys may be in other hands.
	Removed []NodeID
}

// PeerHello is the first message on a connection from one replica to another.
type PeerHello struct {
	Version uint32
	Cluster ClusterID
	From    NodeID
	To      NodeID
	Peer    string // Where to reach the sender, for a receiver whose membership is out of date.
	Lane    Lane
	// Inquires asks only which release runs there. A Result answers it, with OldestFormat as its Offset, and with any Leader.
	Inquires bool
}

// Ping asks whether a quiet replica is still there.
type Ping struct {
	ID RequestID
	// Watch asks for a further Pong, with an ID of 0, whenever the node finds a leader.
	Watch bool
	// Witness asks for proofs of the commits that the client is told of. Proof is the latest that it has been given.
	Witness bool
	Proof   CommitProof
}

// Pong answers a Ping at once, ahead of any request that is waiting.
type Pong struct {
	ID         RequestID
	Term       Term
	Leader     NodeID // 0 if the replica is not in touch with a leader, so that its copy may be falling behind.
	LeaderAddr string
	Founding   Founding
	// Forwards says that the node has somewhere to send writes. A relay may have, although it lags and so names no leader.
	Forwards bool
	// Saving says that it has just had a write saved. If a client's own are waiting, they are probably in a queue.
	Saving bool
	// Lossy says that the node's own link keeps losing packets. That delays only a few writes, so a client would be slow to notice.
	Lossy bool
	// UseProxy is as in the latest Result that this node passed on.
	UseProxy bool
	// WriteLatency is how long this node has lately taken to answer a write, or would take if it has had none.
	WriteLatency time.Duration
	Reading      bool  // Whether the replica answers readers.
	Behind       bool  // Its copy has not been keeping up with the leader's, or has a gap.
	Stalled      bool  // It has stopped copying, or is so far behind that readers must go elsewhere.
	Crowded      bool  // This relay has more than its share of readers, and asks this one to try another.
	FalseProof   bool  // The proof in the ping does not verify.
	Clock        int64 // As in Entries.
	Wait         Wait  // Why there is no leader, if the replica knows.
	// Overtaken comes unasked, to a door whose connection has changed a topic which another has since deleted or emptied. See CallOrigin.
	Overtaken bool
}

// TrickleTime is how long one message must take to cross a link, for that link to count as slow.
const TrickleTime = 100 * time.Millisecond

// Arriving is sent every TrickleTime while the bytes of one request are coming in, to a client that has pinged with Watch.
type Arriving struct{}

func (*Arriving) Fields(*Codec) {}

func (l *Login) Fields(c *Codec) {
	c.Text(&l.User)
	c.Text(&l.Password)
}

func (h *Hello) Fields(c *Codec) {
	Uint(c, &h.Version)
	Uint(c, &h.Cluster)
}

func (w *Welcome) Fields(c *Codec) {
	Uint(c, &w.Cluster)
	Uint(c, &w.Node)
	Uint(c, &w.Leader)
	List(c, &w.Members)
	List(c, &w.Relays)
	w.Layout.Fields(c)
	Each(c, &w.Forebears, Uint)
	Uint(c, &w.LogAge)
	Each(c, &w.Removed, Uint)
}

func (h *PeerHello) Fields(c *Codec) {
	Uint(c, &h.Version)
	Uint(c, &h.Cluster)
	Uint(c, &h.From)
	Uint(c, &h.To)
	c.Text(&h.Peer)
	if Uint(c, &h.Lane); h.Version >= PeerProtocolVersion { // An older one must decode, to be told why it is refused.
		c.Bool(&h.Inquires)
	}
}

func (p *Ping) Fields(c *Codec) {
	Uint(c, &p.ID)
	c.Bool(&p.Watch)
	c.Bool(&p.Witness)
	p.Proof.Fields(c)
}

func (p *Pong) Fields(c *Codec) {
	Uint(c, &p.ID)
	Uint(c, &p.Term)
	Uint(c, &p.Leader)
	c.Text(&p.LeaderAddr)
	Uint(c, &p.Founding)
	c.Bool(&p.Forwards)
	c.Bool(&p.Saving)
	c.Bool(&p.Lossy)
	c.Bool(&p.UseProxy)
	Int(c, &p.WriteLatency)
	c.Bool(&p.Reading)
	c.Bool(&p.Behind)
	c.Bool(&p.Stalled)
	c.Bool(&p.Crowded)
	c.Bool(&p.FalseProof)
	Int(c, &p.Clock)
	p.Wait.Fields(c)
	if c.More() {
		c.Bool(&p.Overtaken)
	}
}
