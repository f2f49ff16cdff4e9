package web

import (
	"bytes"
	"time"

	"tideline/internal/core/wire"
)

// appendRequest is the body of an append. The raw form fills in the same from its parameters.
type appendRequest struct {
	Entries  []record    `json:"entries"`
	If       []condition `json:"if"`
	Client   string      `json:"client"`
	Sequence uint64      `json:"sequence"`
	Remember uint64      `json:"remember"`
}

type condition struct {
	Stream     string  `json:"stream"`
	NextOffset *uint64 `json:"next_offset"`
}

type receipt struct {
	Outcome string      `json:"outcome"`
	Index   wire.Index  `json:"index"`
	Offset  wire.Offset `json:"offset"`
	Repeat  bool        `json:"repeat,omitempty"`
}

func (v *visit) appendMany() error {
	var request appendRequest
	if err := v.decodeBody(&request); err != nil {
		return err
	}
	return v.save(&request)
}

// appendRaw saves the body as it is, or each of its lines.
func (v *visit) appendRaw() error {
	stream, key := v.request.PathValue("stream"), optional(v, "key", asText)
	request := appendRequest{
		Client:   orZero(optional(v, "client", asText)),
		Sequence: orZero(optional(v, "sequence", asNumber)),
		Remember: orZero(optional(v, "remember", asNumber)),
	}
	if offset := optional(v, "if_next_offset", asNumber); offset != nil {
		request.If = []condition{{stream, offset}}
	}
	body, err := v.body()
	if err != nil {
		return err
	}
	add := func(data []byte) {
		request.Entries = append(request.Entries, record{Stream: stream, Key: key, value: value{ValueBase64: data}})
	}
	if !orZero(optional(v, "lines", asFlag)) {
		add(body)
		return v.save(&request)
	}
	lines := bytes.Count(body, []byte("\n")) + 1
	if lines*len(orZero(key)) > wire.MaxAppendBytes {
		return refuse(wire.TooLarge, "with the key on every line, the append is over %d bytes", wire.MaxAppendBytes)
	}
	if err := v.holdItems(lines); err != nil {
		return err
	}
	if err := v.hold(bodyCopies * lines * len(orZero(key))); err != nil {
		return err
	}
	v.work(func() error {
		request.Entries = make([]record, 0, lines)
		for line := range bytes.Lines(body) {
			add(bytes.TrimSuffix(line, []byte("\n")))
		}
		return nil
	})
	return v.save(&request)
}

func (v *visit) save(request *appendRequest) error {
	var message *wire.AppendRequest
	err := v.work(func() (err error) {
		message, err = request.encode()
		return err
	})
	if err != nil {
		return err
	}
	var e exchange
	e.Request, e.ClientID, e.Unnumbered = message, request.Client, request.Client == ""
	e.Keep = int(min(request.Remember, wire.MaxKeep))
	if err := v.carry(&e); err != nil {
		return err
	}
	result := e.Outcome.Result
	return v.reply(receipt{saved, result.Index, result.Offset, result.Repeat})
}

// encode makes one batch of each run of entries in the same stream.
func (r *appendRequest) encode() (*wire.AppendRequest, error) {
	if (r.Client == "") != (r.Sequence == 0) {
		return nil, refuse(wire.Invalid, "client and sequence go together, and sequence numbers start at 1")
	}
	message := &wire.AppendRequest{Append: wire.Append{Sequence: wire.Sequence(r.Sequence)}}
	run := make([]wire.Record, 0, len(r.Entries))
	now := time.Now().UnixMilli()
	for i := range r.Entries {
		decoded, err := r.Entries[i].decode(now)
		if err != nil {
			return nil, refuse(wire.Invalid, "entry %d: %v", i, err)
		}
		run = append(run, decoded)
		if stream := r.Entries[i].Stream; i+1 == len(r.Entries) || r.Entries[i+1].Stream != stream {
			message.Batches = append(message.Batches, wire.StreamBatch{Stream: stream, Batch: wire.NewBatch(run...)})
			run = run[:0]
		}
	}
	for _, c := range r.If {
		if c.NextOffset == nil {
			return nil, refuse(wire.Invalid, "the condition on stream %q has no next_offset", c.Stream)
		}
		message.Conditions = append(message.Conditions,
			wire.Condition{Stream: c.Stream, NextOffset: wire.Offset(*c.NextOffset)})
	}
	return message, nil
}
