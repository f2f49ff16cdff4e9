package wire

import (
	"errors"
	"fmt"
	"math"

	"tideline/internal/core/base/compression"
)

// Route is the start of every request that only the leader can decide. Any node takes one, and always answers it.
type Route struct {
	ID RequestID
	// Source is set by the node that takes a write which the audit trail records. It is coded only in a bundle.
	Source *Source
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
	// Targets has one for each batch, or none if all are AsStream. The leader replaces a topic's name with a partition's.
	Targets []Target
	// ToTopic marks what a Kafka client produced: one batch, for a partition that must exist. Only such a batch may
	// carry a Producer, which then does the work of a client ID.
	ToTopic bool
	// Keyless says that some record has no key. Check sets it, so that the leader need not look at the records.
	Keyless bool
	// HasLarge says likewise that some entry has over MaxEntryBytes. It needs format 9.
	HasLarge bool
	// RetryHints is what the Kafka door has seen of a producer.
	RetryHints RetryHints

	checked       bool
	expandedBytes int // Of the records in compressed batches.
	refusal       *Result
	memory        []byte // See Refill.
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
	Client string // Empty with OpenID.
	Owner  string // The user who asks, if there is security. The session sets it.
}

// Check returns the refusal that the request has earned by its form alone, or nil. It reads every byte, and
// remembers its verdict, so that a connection's own thread can call it first and spare the replica's. It also sets the
// Digest, whatever the sender put there.
func (r *AppendRequest) Check() *Result {
	if !r.checked {
		r.checked = true
		if code, err := r.check(); err != nil {
			r.refusal = &Result{ID: r.ID, Code: code, Detail: err.Error()}
		}
	}
	return r.refusal
}

// DropContents frees the memory of a request that Check has refused.
func (r *AppendRequest) DropContents() {
	r.Batches = nil
	r.Conditions = nil
	r.Targets = nil
	r.Rider = nil
	r.memory = nil
}

// ExpandedBytes is how much Check had to decompress. It is 0 before Check, and if no batch is compressed.
func (r *AppendRequest) ExpandedBytes() int { return r.expandedBytes }

func (r *AppendRequest) check() (Code, error) {
	if err := r.checkNames(); err != nil {
		return Invalid, err
	}
	var total, largest, expanded, mostHeaders int
	numbered := r.Client != ""
	r.Keyless = false
	var contents contentDigest
	for i, part := range r.Batches {
		if !part.Batch.Intact() {
			return Invalid, fmt.Errorf("the batch for stream %q has a wrong length or checksum", part.Stream)
		}
		mark, marked := part.Batch.Producer()
		if marked && (!r.ToTopic || mark.Epoch > math.MaxInt16 || mark.Sequence > math.MaxInt32) {
			return Invalid, fmt.Errorf("the batch for stream %q has a producer's mark that is not allowed", part.Stream)
		}
		numbered = numbered || marked
		stream := streamDigest(part.Stream)
		maxTime := int64(math.MinInt64)
		unreadable, isFirst, keysAgree := false, true, true
		records, err := part.Batch.expandNew()
		if err == nil {
			expanded += records.Size()
			err = records.Scan(func(record RawRecord) {
				mostHeaders = max(mostHeaders, record.HeaderCount)
				if numbered && mostHeaders <= MaxHeaders {
					contents.addRecord(stream, &record)
				}
				total += record.Size()
				expanded += HeaderCost * record.HeaderCount
				largest = max(largest, record.Size())
				maxTime = max(maxTime, record.Time)
				r.Keyless = r.Keyless || record.Key == nil
				unreadable = unreadable || record.unreadable
				if len(r.Targets) > 0 {
					keysAgree = keysAgree && r.Targets[i].addKey(record.Key, isFirst)
					isFirst = false
				}
			})
		}
		if part.Batch.Compressed() {
			r.expandedBytes += records.Size()
		}
		switch {
		case mostHeaders > MaxHeaders:
			return TooLarge, fmt.Errorf("an entry has %d headers, and the limit is %d", mostHeaders, MaxHeaders)
		case errors.Is(err, compression.ErrTooLarge) || expanded > MaxEncodedAppendBytes:
			return TooLarge, fmt.Errorf("the append expands to more than %d bytes, with its framing and %d for each header",
				MaxEncodedAppendBytes, HeaderCost)
		case err != nil:
			return Invalid, err
		case !keysAgree:
			return Invalid, fmt.Errorf("the records of a batch for topic %q must have one key", part.Stream)
		case unreadable:
			return Invalid, errors.New("an entry has a header whose name is not UTF-8, or a varint of over five bytes")
		case r.ToTopic && maxTime != part.Batch.MaxTime():
			part.Batch.setMaxTime(maxTime) // Some Kafka clients leave this to the broker, and seeking by time needs it.
		}
	}
	r.Digest = 0
	if r.Rider != nil {
		r.weighRider(&contents, expanded)
	}
	if numbered {
		r.Digest = contents.sum()
	}
	r.HasLarge = largest > MaxEntryBytes
	switch encoded := EstimateSize(&r.Append); {
	case largest > MaxAppendBytes:
		return TooLarge, fmt.Errorf("an entry has %d bytes, and the limit is %d", largest, MaxAppendBytes)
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
	case r.Owner != "" && CheckOwner(r.Owner) != nil:
		return fmt.Errorf("the append's owner is not a user")
	case len(r.Conditions) > MaxStreamsPerRead:
		return fmt.Errorf("an append has at most %d conditions", MaxStreamsPerRead)
	case r.Keep > MaxKeep:
		return fmt.Errorf("the log remembers at most %d of a client's appends", MaxKeep)
	case (r.Client == "") != (r.Sequence == 0):
		return fmt.Errorf("a client ID and a sequence number go together, and sequence numbers start at 1")
	case r.Client != "":
		if err := CheckName(r.Client); err != nil {
			return fmt.Errorf("client ID: %w", err)
		}
	}
	if err := r.checkAddresses(); err != nil {
		return err
	}
	for i := range r.Batches {
		if r.Batches[i].Stream == AuditStream {
			return fmt.Errorf("%q is the audit trail, to which only the cluster appends", AuditStream)
		}
	}
	for _, condition := range r.Conditions {
		if err := CheckName(condition.Stream); err != nil {
			return fmt.Errorf("condition: %w", err)
		}
	}
	if r.Rider != nil {
		return r.checkRider()
	}
	return nil
}

func (r *Route) code(c *Codec) {
	Uint(c, &r.ID)
}

func (r *AppendRequest) Fields(c *Codec) {
	r.code(c)
	r.fieldsButRider(c)
	// The batches keep the whole message in memory. The session overwrites the owner, so a long one would be charged to nobody.
	c.Require(len(r.Owner) <= MaxNameBytes)
	List(c, &r.Conditions)
	List(c, &r.Targets)
	hasRider := r.Rider != nil
	c.Flags(&r.ToTopic, &r.Keyless, &hasRider, &r.HasLarge)
	codeIf(c, &r.Rider, hasRider)
	if r.ToTopic {
		r.RetryHints.code(c)
	} else if c.decoding {
		r.RetryHints = RetryHints{}
	}
}

func (condition *Condition) Fields(c *Codec) {
	c.Text(&condition.Stream)
	Uint(c, &condition.NextOffset)
}

func (r *ClientRequest) Fields(c *Codec) {
	r.code(c)
	Uint(c, &r.Action)
	c.Text(&r.Client)
	c.Text(&r.Owner)
}
