package web

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"time"

	"tideline/internal/core/wire"
)

// errShortOfMemory ends a response whose session was ended while it was being sent.
var errShortOfMemory = refuse(wire.Busy, "this user's responses hold too much memory: read them sooner, and resume")

// rawEntry is an entry whose headers are still encoded.
type rawEntry struct {
	index  wire.Index
	stream string
	offset wire.Offset
	wire.RawRecord
}

// unpack calls visit for each entry of a message, until that fails. It expands one batch at a time, and charges the
// user for it, since a few bytes may expand to megabytes and then wait for a slow client.
func (v *visit) unpack(entries *wire.Entries, visit func(*rawEntry) error) (err error) {
	var entry rawEntry
	damage := entries.Deliveries(func(delivery wire.Delivery) {
		if err != nil {
			return
		}
		var records wire.Expanded
		records, err = v.expand(delivery.Batch)
		if err != nil {
			return
		}
		entry = rawEntry{index: delivery.Index, stream: delivery.Stream, offset: delivery.Batch.Offset()}
		malformed := records.Scan(func(record wire.RawRecord) {
			if err == nil && max(entries.From, delivery.FirstKept()) <= entry.index && entry.index < entries.Next {
				entry.RawRecord = record
				err = visit(&entry)
			}
			entry.index++
			entry.offset++
		})
		err = cmp.Or(err, malformed)
	})
	if v.expanded > 0 {
		v.expanded = 0
		v.session.Hold(0)
	}
	return cmp.Or(err, damage)
}

func (v *visit) expand(batch wire.Batch) (records wire.Expanded, err error) {
	if !batch.Compressed() {
		return batch.Expand()
	}
	charged := false
	v.session.Compute(func() {
		records, err = batch.Expand()
		v.expanded = records.Size()
		charged = v.session.Hold(v.expanded)
	})
	if !charged {
		return wire.Expanded{}, errShortOfMemory
	}
	return records, err
}

// writeEntry adds an entry in JSON, and a newline.
func (v *visit) writeEntry(part *bytes.Buffer, from *rawEntry) error {
	e := &entry{from.index, from.offset, record{Stream: from.stream, Time: &from.Time}}
	encode := func() {
		e.Key, e.KeyBase64 = split(from.Key)
		e.Value, e.ValueBase64 = split(from.Value)
		if from.HeaderCount <= wire.MaxHeaders {
			for name, value := range from.Headers() {
				e.Headers = append(e.Headers, headerOf(name, value))
			}
		}
		appendJSON(part, e)
	}
	if from.Size() <= freeBytes {
		encode()
	} else {
		charged := false
		v.session.Compute(func() {
			encode() // A byte may take six in JSON.
			charged = v.session.Hold(v.expanded + part.Cap())
		})
		if !charged {
			return errShortOfMemory
		}
	}
	if from.HeaderCount > wire.MaxHeaders {
		return v.streamHeaders(part, from)
	}
	return nil
}

// streamHeaders adds headers to the entry at the end of the buffer, and sends them as it goes. It is for an entry that
// was saved before wire.MaxHeaders existed, and may have millions.
func (v *visit) streamHeaders(part *bytes.Buffer, from *rawEntry) error {
	part.Truncate(part.Len() - len("}\n"))
	separator := `,"headers":[`
	for name, value := range from.Headers() {
		part.WriteString(separator)
		separator = ","
		appendJSON(part, headerOf(name, value))
		part.Truncate(part.Len() - len("\n"))
		if err := v.pushIfFull(part); err != nil {
			return err
		}
	}
	part.WriteString("]}\n")
	return nil
}

func (v *visit) pushIfFull(part *bytes.Buffer) error {
	if part.Len() < windowBytes {
		return nil
	}
	return v.push(part)
}

// push sends the next part of a long response at once, and empties the buffer. The user is charged for it meanwhile,
// and if the session is ended for that, the write fails.
func (v *visit) push(part *bytes.Buffer) error {
	if v.unsentType != "" {
		v.begin(http.StatusOK, v.unsentType)
		v.unsentType = ""
	}
	v.control.SetWriteDeadline(time.Now().Add(transferTimeout))
	if v.session != nil {
		v.pushing.Store(true)
		defer v.pushing.Store(false)
		defer v.session.Hold(v.expanded)
		if !v.session.Hold(v.expanded+part.Cap()) && part.Len() > freeBytes {
			return errShortOfMemory
		}
	}
	_, err := part.WriteTo(v.response)
	if part.Cap() > 2*windowBytes {
		*part = bytes.Buffer{}
	}
	return errors.Join(err, v.control.Flush())
}

// interruptPush is called when the visit's session ends.
func (v *visit) interruptPush() {
	if v.pushing.Load() {
		v.control.SetWriteDeadline(time.Now())
	}
}
