package fanout

import (
	"time"

	"tideline/internal/core/wire"
)

// Orders is what the feed has told the stage in one turn. Nothing in it changes afterwards.
type Orders struct {
	List  []Order
	Stamp Stamp
	Hold  time.Duration // It takes the place of Config.Pause if it is longer. See strain.Gauge.
}

// Bytes is about how much memory the orders keep in use.
func (o *Orders) Bytes() int {
	const orderBytes = 64
	bytes := len(o.List) * orderBytes
	for _, order := range o.List {
		if committed, isFrame := order.(Committed); isFrame {
			bytes += len(committed.Frame)
		} else if excerpt, isExcerpt := order.(Excerpt); isExcerpt {
			bytes += excerpt.Bytes
		}
	}
	return bytes
}

// Stamp is what goes out with the entries.
type Stamp struct {
	// Clock is wire.Entries.Clock as the orders were given, and it may run on for ClockLife. So a stage that takes its orders
	// late shows a late clock, and its readers go elsewhere.
	Clock     int64
	ClockLife time.Duration
	// Proof is the node's latest. A read that wants proofs gets at most one in each ProofSpacing, unless the term changes.
	Proof        wire.CommitProof
	ProofSpacing time.Duration
}

// Order is one of Committed, Excerpt, *Read, Credit, Recall, Withhold and Noted.
type Order interface{ isOrder() }

// Committed is the log's next frame. While no read is on loan, frames are left out.
type Committed struct{ Frame wire.Frame }

// Excerpt takes the place of Committed on an edge. It has the batches in [From, Next) of every stream that a lent read follows.
type Excerpt struct {
	From, Next wire.Index
	Batches    []wire.Delivery
	Bytes      int
}

// Loan names one stay of a read with the stage. The feed counts them from 1.
type Loan uint64

// Read lends the stage a read that has been sent everything before End, which is where the log ends.
type Read struct {
	Loan       Loan
	Connection uint64
	User       string
	ID         wire.RequestID
	Streams    []string // None means the whole log.
	Filter     wire.Filter

	End         wire.Index
	From, Until wire.Index // From is beyond End only for a stripe, or on an edge.
	Told        wire.Index // The Next of its last message.
	Stripe      bool
	Polled      bool
	Credit      int64
	WantsProofs bool
	// AccountsForTrail is for a reader that has asked to hear of removals. See wire.Entries.AccountForTrail.
	AccountsForTrail bool
	// JustSent is the size of a message that it has had in this turn, which earns it a rest.
	JustSent int
}

// Credit lets a read send more. It is ignored if the read has been returned.
type Credit struct {
	Loan  Loan
	Bytes uint32
}

// Recall asks for a read back. It is ignored if the read has been returned.
type Recall struct{ Loan Loan }

// Withhold asks for every read back that has yet to be sent some entry.
type Withhold struct{}

// Noted answers Report.Bytes. The recalls of any connections that those bytes clogged have come before it.
type Noted struct{ Bytes int }

func (Committed) isOrder() {}
func (Excerpt) isOrder()   {}
func (*Read) isOrder()     {}
func (Credit) isOrder()    {}
func (Recall) isOrder()    {}
func (Withhold) isOrder()  {}
func (Noted) isOrder()     {}

// Effects is what the stage wants done. The report must not reach the feed before the messages are on their way, or
// the feed's next message to a read could overtake them.
type Effects struct {
	Messages []Message // Valid until the next Flush.
	Report   *Report   // Nil if there is nothing to tell.
	WakeAt   time.Duration
}

// Never is the WakeAt of a stage that needs only orders.
const Never = time.Duration(1<<63 - 1)

// Message is for a client's connection.
type Message struct {
	Connection uint64
	Message    wire.Message
}

// Report is what the stage tells the feed.
type Report struct {
	Returned []Returned
	Bytes    int // Sent since the last report that had any.
}

// Returned ends a loan.
type Returned struct {
	Loan           Loan
	Told           wire.Index // The Next of the read's last message.
	Passed         wire.Index // If it is beyond that, its filter took nothing in between.
	Bytes, Batches int64      // What the stage has sent it.
}
