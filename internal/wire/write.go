package wire

import (
	"errors"
	"fmt"
	"math"

	"tideline/internal/compression"
)

// Route is the start of every request that only the leader can decide.
type Route struct {
	ID RequestID
	// Forward asks a follower to pass the request on instead of answering NotLeader. It is for a client that cannot
	// reach the leader itself. A forwarded request can be lost without any reply.
	Forward bool
	// ByChoice goes with Forward when the client only takes the leader's Advice. It then gets an unasked Pong for each
	// new leader.
	ByChoice bool
}

// Write is a request that only the leader can decide. A Result answers it.
type Write interface {
	Message
	Routing() *Route
}

// Routing gives access to the route of any Write.
func (r *Route) Routing() *Route { return r }

// AppendRequest asks to save some batches together, if all of its conditions hold. The leader decides the requests
// of one connection in the order they were sent.
type AppendRequest struct {
	Route
	Append
	Conditions []Condition
	// ToTopic marks what a Kafka client produced: one batch, for a partition that must exist. Only such a batch may
	// carry a Producer, which then does the work of a client ID.
	ToTopic bool

	checked bool
	refusal *Result
	memory  []byte // See Refill.
}

// Condition requires that a stream's next offset is exactly this.
type Condition struct {
	Stream     string
	NextOffset Offset
}

// ClientAction is what a ClientRequest does.
type ClientAction uint8

const (
	// OpenID asks the log for a fresh client ID.
	OpenID ClientAction = iota
	// RetireID ends a client ID for ever. Retiring it again succeeds.
	RetireID
	// LastSequence asks, linearizably, for the last sequence number saved under a client ID; 0 if none.
	LastSequence
)

// ClientRequest manages a client ID.
type ClientRequest struct {
	Route
	Action ClientAction
	Client string // With OpenID, the user who is to own it, which the session fills in.
}

// ReachRequest says whose connection this is, for a client that goes only where it is sent. With Forward it also asks
// the leader whether that client seems unable to reach it. The Result's Advice is then GoRound.
type ReachRequest struct {
	Route
	Client string
}

// Check returns the refusal that the request has earned by its form alone, or nil. It reads every byte, and
// remembers its verdict, so that a connection's own thread can call it first and spare the replica's.
func (r *AppendRequest) Check() *Result {
	if !r.checked {
		r.checked = true
		if code, err := r.check(); err != nil {
			r.refusal = &Result{ID: r.ID, Code: code, Detail: err.Error()}
		}
	}
	return r.refusal
}

func (r *AppendRequest) check() (Code, error) {
	if err := r.checkNames(); err != nil {
		return Invalid, err
	}
	total, largest, expanded := 0, 0, 0
	for _, part := range r.Batches {
		if !part.Batch.Intact() {
			return Invalid, fmt.Errorf("the batch for stream %q has a wrong length or checksum", part.Stream)
		}
		mark, marked := part.Batch.Producer()
		if marked && (!r.ToTopic || mark.Epoch > math.MaxInt16 || mark.Sequence > math.MaxInt32) {
			return Invalid, fmt.Errorf("the batch for stream %q has a producer's mark that is not allowed", part.Stream)
		}
		maxTime := int64(math.MinInt64)
		err := part.Batch.Records(func(record Record) {
			total, largest, maxTime = total+record.Size(), max(largest, record.Size()), max(maxTime, record.Time)
			expanded += record.Size() + leastRecordFraming
		})
		switch {
		case errors.Is(err, compression.ErrTooLarge) || expanded > MaxEncodedAppendBytes:
			return TooLarge, fmt.Errorf("the append expands to more than %d bytes with framing", MaxEncodedAppendBytes)
		case err != nil:
			return Invalid, err
		case r.ToTopic && maxTime != part.Batch.MaxTime():
			part.Batch.setMaxTime(maxTime) // Some Kafka clients leave this to the broker, and seeking by time needs it.
		}
	}
	switch encoded := EstimateSize(&r.Append); {
	case largest > MaxEntryBytes:
		return TooLarge, fmt.Errorf("an entry has %d bytes, and the limit is %d", largest, MaxEntryBytes)
	case total > MaxAppendBytes:
		return TooLarge, fmt.Errorf("the append has %d bytes, and the limit is %d", total, MaxAppendBytes)
	case encoded > MaxEncodedAppendBytes:
		return TooLarge, fmt.Errorf("the append has too many entries: it takes %d bytes with framing, and the limit is %d",
			encoded, MaxEncodedAppendBytes)
	}
	return OK, nil
}

func (r *AppendRequest) checkNames() error {
	switch {
	case len(r.Batches) == 0:
		return fmt.Errorf("an append needs at least one entry")
	case r.ToTopic && (len(r.Batches) > 1 || r.Client != ""):
		return fmt.Errorf("an append to a topic has one batch and no client ID")
	case r.Owner != "" && (!r.ToTopic || CheckOwner(r.Owner) != nil):
		return fmt.Errorf("only an append to a topic has an owner, who is a user")
	case len(r.Conditions) > MaxStreamsPerRead:
		return fmt.Errorf("an append has at most %d conditions", MaxStreamsPerRead)
	case (r.Client == "") != (r.Sequence == 0):
		return fmt.Errorf("a client ID and a sequence number go together, and sequence numbers start at 1")
	case r.Client != "":
		if err := CheckName(r.Client); err != nil {
			return fmt.Errorf("client ID: %w", err)
		}
	}
	for _, part := range r.Batches {
		if err := CheckName(part.Stream); err != nil {
			return fmt.Errorf("stream: %w", err)
		}
	}
	for _, condition := range r.Conditions {
		if err := CheckName(condition.Stream); err != nil {
			return fmt.Errorf("condition: %w", err)
		}
	}
	return nil
}

func (r *Route) code(c *Codec) {
	Uint(c, &r.ID)
	c.Bool(&r.Forward)
	c.Bool(&r.ByChoice)
}

func (r *AppendRequest) Fields(c *Codec) {
	r.code(c)
	r.Append.Fields(c)
	List(c, &r.Conditions)
	c.Bool(&r.ToTopic)
}

func (condition *Condition) Fields(c *Codec) {
	c.Text(&condition.Stream)
	Uint(c, &condition.NextOffset)
}

func (r *ClientRequest) Fields(c *Codec) {
	r.code(c)
	Uint(c, &r.Action)
	c.Text(&r.Client)
}

func (r *ReachRequest) Fields(c *Codec) {
	r.code(c)
	c.Text(&r.Client)
}
