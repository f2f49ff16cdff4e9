package web

import (
	"errors"
	"unicode/utf8"

	"tideline/internal/core/wire"
)

// record is an entry's content. Each piece of bytes is given as text, or in base64, or not at all, which means null.
// What is read is given as text whenever it is UTF-8.
type record struct {
	Stream    string    `json:"stream"`
	Topic     string    `json:"topic,omitempty"`
	Partition *int      `json:"partition,omitempty"`
	Time      *int64    `json:"time,omitempty"`
	Key       *jsonText `json:"key,omitempty"`
	KeyBase64 []byte    `json:"key_base64,omitempty"`
	value
	Headers []header `json:"headers,omitempty"`
}

type value struct {
	Value       *jsonText `json:"value,omitempty"`
	ValueBase64 []byte    `json:"value_base64,omitempty"`
}

type header struct {
	Name string `json:"name"`
	value
}

// entry is a record that has been saved.
type entry struct {
	Index  wire.Index  `json:"index"`
	Offset wire.Offset `json:"offset"`
	record
}

func (r *record) address() wire.Address { return wire.AddressOf(r.Stream, r.Topic, r.Partition) }

func (r *record) decode(now int64) (decoded wire.Record, err error) {
	join := func(text *jsonText, binary []byte) []byte {
		if text == nil {
			return binary
		}
		if binary != nil {
			err = errors.New("a key or value is given as text or in base64, not both")
		}
		return []byte(*text)
	}
	decoded = wire.Record{Time: now, Key: join(r.Key, r.KeyBase64), Value: join(r.Value, r.ValueBase64)}
	if r.Time != nil {
		decoded.Time = *r.Time
	}
	for _, h := range r.Headers {
		decoded.Headers = append(decoded.Headers, wire.Header{Name: h.Name, Value: join(h.Value, h.ValueBase64)})
	}
	return decoded, err
}

func headerOf(name, data []byte) header {
	text, binary := split(data)
	return header{string(name), value{text, binary}}
}

func split(data []byte) (text *jsonText, binary []byte) {
	if data == nil || !utf8.Valid(data) {
		return nil, data
	}
	return new(jsonText(data)), nil
}
