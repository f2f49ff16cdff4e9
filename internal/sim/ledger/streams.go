package ledger

import (
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

const (
	// ShipmentPrefix begins the names of the only streams that are closed or deleted.
	ShipmentPrefix = "parcel"
	// ConditionKey is that of a shipment's record whose value is the offset that its append had as a condition.
	ConditionKey = "if"
)

func isShipment(stream string) bool { return strings.HasPrefix(stream, ShipmentPrefix) }

// Stream is what the committed log says of a stream.
type Stream struct {
	End    wire.Offset
	Closed bool
	// Vacant is set from its deletion or expiry to its next entry. Vacancies counts how often that has begun.
	Vacant    bool
	Vacancies int
}

type stream struct {
	Stream
	owner   string
	deleted bool
	lastAt  wire.Position
	asked   []ending
}

type ending struct {
	action wire.TopicAction
	at     wire.Offset
}

func (l *Ledger) stream(name string) *stream {
	if l.streams == nil {
		l.streams = map[string]*stream{}
	}
	if l.streams[name] == nil {
		l.streams[name] = new(stream)
	}
	return l.streams[name]
}

// Stream describes one as it is now.
func (l *Ledger) Stream(name string) Stream { return l.stream(name).Stream }

func (l *Ledger) useStream(part wire.StreamBatch, user string, frame *sealed) {
	s := l.stream(part.Stream)
	if part.Batch.Offset() != s.End || s.Closed {
		l.fail(failure.StreamsHold, "the frame %v appends to %q at offset %d, and that is %+v", frame.LogID(), part.Stream, part.Batch.Offset(), s.Stream)
	}
	if isShipment(part.Stream) {
		_ = part.Batch.Records(func(record wire.Record) { // addBatch says so if it does not parse.
			if string(record.Key) == ConditionKey && (s.deleted || string(record.Value) != strconv.Itoa(int(s.End))) {
				l.fail(failure.StreamsHold, "the frame %v passes the condition %s on %q, which is %+v", frame.LogID(), record.Value, part.Stream, s.Stream)
			}
		})
	}
	if s.End == 0 || s.Vacant {
		s.owner = user
		l.countStream(user, 1, frame)
	}
	s.End, s.Vacant, s.deleted, s.lastAt = s.End+wire.Offset(part.Batch.Count()), false, false, frame.Start()
}

func (l *Ledger) endStream(command *wire.Trim, frame *sealed) {
	s := l.stream(command.Stream)
	closes, deletes := command.Closes && !s.Closed, command.Deletes && !s.deleted
	if closes && !slices.Contains(s.asked, ending{wire.CloseStream, s.End}) || deletes && !slices.Contains(s.asked, ending{wire.DeleteStream, s.End}) {
		l.fail(failure.StreamsHold, "the frame %v has %+v for a stream that ends at %d, and users asked for %v", frame.LogID(), command, s.End, s.asked)
	}
	if s.Closed = s.Closed || closes; deletes {
		s.deleted, s.Vacant = true, true
		s.Vacancies++
	}
}

func (l *Ledger) expireStreams(command *wire.ExpireStreams, frame *sealed) {
	for _, name := range command.Names {
		s := l.stream(name)
		if s.lastAt >= l.expired.Start() {
			l.fail(failure.DeletedByRule, "the frame %v has %q expire, which has an entry at %v", frame.LogID(), name, s.lastAt)
		}
		if !s.Vacant {
			l.countStream(s.owner, -1, frame)
		}
		s.Vacant = true
		s.Vacancies++
	}
}

// syncedFile is the content of a file of rows on a disk that has since been exchanged for another.
type syncedFile struct {
	where   place.Place
	content []byte
}

// Exchanging is told before a machine gets another disk. What it has reported of the present one stays true of the past.
func (cs *Copies) Exchanging(where place.Place) {
	d := cs.disks[where]
	for _, name := range d.Names() {
		if strings.HasPrefix(name, rowfile.Prefix) {
			cs.formerRows = append(cs.formerRows, syncedFile{where, slices.Clone(d.Durable(name, 0, int(d.Size(name))))})
		}
	}
}

// checkAdopted counts a disk that has ever been harmed as having the file, and one that was exchanged if it had it then.
func (l *Ledger) checkAdopted(file *wire.RowFile, frame *sealed) {
	holders := l.everHarmed
	for where := range l.Copies.present.All() {
		if rowfile.IsSound(file, l.Copies.disks[where].Durable(rowfile.Name(file.RowFileID), 0, int(file.Bytes))) {
			holders |= place.SetOf(where) | l.TwinOf[where]
		}
	}
	for _, former := range l.Copies.formerRows {
		if len(former.content) >= int(file.Bytes) && rowfile.IsSound(file, former.content[:file.Bytes]) {
			holders |= place.SetOf(former.where)
		}
	}
	if !frame.sides.HaveMajorityIn(holders) && frame.whole().Membership() == nil {
		l.fail(failure.RowsSynced, "the frame %v adopts file %d, which is on {%v}", frame.LogID(), file.Number, holders)
	}
}

// RowsRemoved checks that no restore could need a file which has left the archive.
func (l *Ledger) RowsRemoved(number uint64) {
	if l.restored == nil {
		l.restored = state.New(wire.Membership{})
	}
	for l.restored.LogID.End < l.archived.Start() {
		l.restored.Replay(l.committed[l.find(l.restored.LogID.End)].whole())
	}
	cold := &l.restored.Cold
	isNeeded := number > cold.Numbered || slices.Contains(cold.Due(), number)
	for file := range cold.Runs.Files() {
		isNeeded = isNeeded || file.Number == number
	}
	if isNeeded {
		l.fail(failure.DeletedByRule, "file %d of rows is removed from an archive that ends before segment %d", number, l.archived)
	}
}
