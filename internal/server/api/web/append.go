package web

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/input"
)

// appendRequest is the body of an append. The raw form fills in the same from its parameters.
type appendRequest struct {
	Entries  []record    `json:"entries"`
	If       []condition `json:"if"`
	Moves    []move      `json:"moves"`
	Client   string      `json:"client"`
	Sequence uint64      `json:"sequence"`
	Remember uint64      `json:"remember"`
}

// appendTerms are the parameters that every form of an append has in its URL.
type appendTerms struct {
	wantsOffsets bool
	wait         time.Duration // See pipelines.
}

func (t *appendTerms) take(v *visit) {
	t.wantsOffsets, t.wait = orZero(optional(v, "next_offsets", asFlag)), orZero(optional(v, "wait", asWait))
}

type condition struct {
	Stream     string  `json:"stream"`
	NextOffset *uint64 `json:"next_offset"`
}

type receipt struct {
	Outcome string      `json:"outcome"`
	Index   wire.Index  `json:"index"`
	Offset  wire.Offset `json:"offset"`
	Stream  string      `json:"stream,omitempty"`
	Repeat  bool        `json:"repeat,omitempty"`

	NextOffsets map[string]wire.Offset `json:"next_offsets,omitempty"`
	Detail      string                 `json:"detail,omitempty"`
}

// appendMany takes an appendRequest, or as NDJSON only its entries.
func (v *visit) appendMany() error {
	v.appending.take(v)
	media, charset, err := v.contentType()
	if err != nil {
		return err
	}
	if media == typeCBOR {
		return v.appendCBOR()
	}
	request := new(appendRequest)
	if isNDJSON(media) {
		request = v.numbering()
	}
	if err := v.understood(); err != nil {
		return err
	}
	text, err := v.text(charset)
	if err != nil {
		return err
	}
	err = v.work(func() error {
		if err := v.holdJSON(text); err != nil {
			return err
		}
		if !isNDJSON(media) {
			return decodeJSON(text, request)
		}
		return v.addLines(request, text, input.NDJSON, func(line []byte, into *record) error { return decodeJSON(line, into) })
	})
	if err != nil {
		return asInvalid(err, "the body is not the JSON that /v1/openapi.yaml describes")
	}
	return v.save(request)
}

func (v *visit) appendToStream() error {
	return v.appendRaw(record{Stream: v.request.PathValue("stream")})
}

func (v *visit) appendToTopic() error {
	return v.appendRaw(record{Topic: v.request.PathValue("topic"), Partition: optional(v, "partition", strconv.Atoi)})
}

// appendRaw saves the body as it is, or each of its lines, in records that are otherwise like the model.
func (v *visit) appendRaw(model record) error {
	media, charset, err := v.contentType()
	if err != nil {
		return err
	}
	v.appending.take(v)
	model.Key = (*jsonText)(optional(v, "key", asText))
	request := v.numbering()
	if offset := optional(v, "if_next_offset", asNumber); offset != nil {
		request.If = []condition{{model.address().Name, offset}}
		if model.address().Addressing == wire.AsTopic {
			v.note(errors.New("each partition has its own offsets, so if_next_offset needs partition"))
		}
	}
	format, byLine := input.Lines, *cmp.Or(optional(v, "lines", asFlag), new(isNDJSON(media)))
	if isNDJSON(media) {
		format = input.NDJSON
	}
	if err := v.understood(); err != nil {
		return err
	}
	if byLine {
		err = v.addRawLines(request, model, format, charset)
	} else {
		model.ValueBase64, err = v.body()
		request.Entries = []record{model}
	}
	if err != nil {
		return asInvalid(err, "the body is not what its Content-Type says")
	}
	return v.save(request)
}

// numbering begins a request with the parameters that make it safe to repeat.
func (v *visit) numbering() *appendRequest {
	if v.unread.Has("client") && v.unread.Get("client") == "" || v.unread.Get("sequence") == "0" {
		v.note(errors.New("client cannot be empty, and sequence numbers start at 1"))
	}
	return &appendRequest{
		Client:   orZero(optional(v, "client", asText)),
		Sequence: orZero(optional(v, "sequence", asNumber)),
		Remember: orZero(optional(v, "remember", asNumber)),
	}
}

func (v *visit) addRawLines(request *appendRequest, model record, format input.Format, charset string) error {
	text, err := v.text(charset)
	if err != nil {
		return err
	}
	keyBytes := countLines(text) * len(orZero(model.Key))
	if keyBytes > wire.MaxAppendBytes {
		return refuse(wire.TooLarge, "with the key on every line, the append is over %d bytes", wire.MaxAppendBytes)
	}
	if err := v.hold(bodyCopies * keyBytes); err != nil {
		return err
	}
	return v.work(func() error {
		return v.addLines(request, text, format, func(line []byte, into *record) error {
			*into = model
			into.ValueBase64 = line
			return nil
		})
	})
}

func countLines(text []byte) int { return bytes.Count(text, []byte("\n")) + 1 }

// addLines gives the request an entry for each line.
func (v *visit) addLines(request *appendRequest, text []byte, format input.Format, fill func(line []byte, into *record) error) error {
	lines, number := countLines(text), 0
	if err := v.holdItems(lines); err != nil {
		return err
	}
	request.Entries = make([]record, 0, lines)
	for line := range bytes.Lines(text) {
		number++
		value, err := format.Value(line)
		if value != nil {
			request.Entries = append(request.Entries, record{})
			err = fill(value, &request.Entries[len(request.Entries)-1])
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return nil
}

func (v *visit) save(request *appendRequest) error {
	keyed, err := v.numberByKey(request)
	if err != nil {
		return err
	}
	if len(request.Entries) == 0 && len(request.Moves) > 0 {
		v.shareTimeout()
		return v.saveMoves(request)
	}
	var message *wire.AppendRequest
	err = v.work(func() (err error) {
		message, err = v.encodeTraced(request)
		return err
	})
	if err != nil {
		return err
	}
	v.shareTimeout()
	var e exchange
	e.Request, e.ClientID, e.Unnumbered = message, request.Client, request.Client == ""
	e.Keep = int(request.Remember)
	if v.appending.wait > 0 && request.Sequence > 0 {
		err = v.pipelines.carry(v, &e, v.appending.wait)
	} else {
		err = v.carry(&e)
	}
	result := e.Outcome.Result
	if keyed && e.Outcome.Verdict == caller.Refused && result.Code == wire.SequenceConflict {
		return errKeyReused
	}
	if err != nil {
		return err
	}
	reply := receipt{Outcome: saved, Index: result.Index, Offset: result.Offset, Stream: result.Stream, Repeat: result.Repeat}
	if v.appending.wantsOffsets {
		searcher{v}.addNextOffsets(&reply, message, result)
	}
	return v.reply(reply)
}

var errKeyReused = &problem{
	status: http.StatusUnprocessableEntity, Outcome: refused, Reason: "idempotency_key_reused",
	Detail: "an append with other contents has been saved under this Idempotency-Key",
}

// numberByKey makes an append that has an Idempotency-Key the first and only one of a client ID, and reports whether it has.
func (v *visit) numberByKey(request *appendRequest) (bool, error) {
	given := v.request.Header[idempotencyHeader]
	if len(given) == 0 {
		return false, nil
	}
	key := strings.Trim(given[0], `"`) // The standard quotes it, and most clients do not.
	switch {
	case key == "":
		return false, refuse(wire.Invalid, "the Idempotency-Key is empty")
	case request.Client != "" || request.Sequence != 0 || request.Remember != 0:
		return false, refuse(wire.Invalid, "give an Idempotency-Key, or client and sequence, but not both")
	}
	request.Client, request.Sequence = wire.IdempotencyID(key, v.user.Owner), 1
	return true, nil
}

// encode makes one batch of each run of entries that are sure to go to the same stream.
func (r *appendRequest) encode(trace wire.Trace) (*wire.AppendRequest, error) {
	switch {
	case (r.Client == "") != (r.Sequence == 0):
		return nil, refuse(wire.Invalid, "client and sequence go together, and sequence numbers start at 1")
	case r.Remember > wire.MaxKeep || r.Remember > 0 && r.Client == "":
		return nil, refuse(wire.Invalid, "remember goes with client and sequence, and is at most %d", wire.MaxKeep)
	}
	message := &wire.AppendRequest{Append: wire.Append{Sequence: wire.Sequence(r.Sequence)}}
	run := make([]wire.Record, 0, len(r.Entries))
	var to wire.Address
	now := time.Now().UnixMilli()
	for i := range r.Entries {
		decoded, err := r.Entries[i].decode(now)
		if err != nil {
			return nil, refuse(wire.Invalid, "entry %d: %v", i, err)
		}
		trace.AddTo(&decoded)
		address := r.Entries[i].address()
		if len(run) > 0 && (address != to || !to.SharesBatch(run[0].Key, decoded.Key)) {
			message.AddBatch(to, wire.NewBatch(run...))
			run = run[:0]
		}
		to, run = address, append(run, decoded)
	}
	if len(run) > 0 {
		message.AddBatch(to, wire.NewBatch(run...))
	}
	for _, c := range r.If {
		if c.NextOffset == nil {
			return nil, refuse(wire.Invalid, "the condition on stream %q has no next_offset", c.Stream)
		}
		message.Conditions = append(message.Conditions,
			wire.Condition{Stream: c.Stream, NextOffset: wire.Offset(*c.NextOffset)})
	}
	moves, err := encodeMoves(r.Moves)
	if len(moves) > 0 {
		message.Rider = &wire.Rider{Moves: moves}
	}
	return message, err
}
