package web

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tideline/internal/core/wire"
	"tideline/internal/server/session"
)

const (
	// maxBodyBytes leaves room for the largest append in base64.
	maxBodyBytes = 16 << 20
	// maxItems bounds the lines of a body, or its JSON values. Each takes far more memory parsed than written.
	maxItems = 1 << 18

	// memoryBytes is for all bodies together. A body is charged for its copies: as it came, parsed, as a batch and as
	// a message. The first freeBytes are not charged, so that large requests cannot shut small ones out.
	//
	// Beside a user that holds all it may, another may have half of what is left. That must be enough for the largest body.
	memoryBytes  = userMemoryBytes + 2*largestCharge
	freeBytes    = 64 << 10
	bodyCopies   = 4
	bytesPerItem = 512

	// largestCharge is that of the longest body, with the most lines, and a key that is repeated on each.
	largestCharge = bodyCopies*(maxBodyBytes+wire.MaxAppendBytes) + maxItems*bytesPerItem

	// refusalPause delays the refusal of a request for want of memory. Its body has been read for nothing, and a client that
	// sends it again at once would otherwise keep a processor and the collector busy for each of its connections.
	refusalPause = 250 * time.Millisecond
)

// hold charges the visit for memory until it ends.
func (v *visit) hold(size int) error {
	charge := max(v.held+size-freeBytes, 0) - max(v.held-freeBytes, 0)
	if charge > 0 && (v.mustYield(charge) || !v.share.memory.take(charge)) {
		v.pause = refusalPause
		return refuse(wire.Busy, "too many large requests are in progress")
	}
	v.held += size
	return nil
}

// mustYield reports whether the process is too short of memory for more of the user's large requests. One alone may
// still be of any size.
func (v *visit) mustYield(charge int) bool {
	held := v.share.memory.amount()
	alone := held == max(v.held-freeBytes, 0)
	return v.Hub.IsShort() && !alone && held+charge > v.share.memory.pool.Quota/session.ShortDivisor
}

// work runs a step that takes time in proportion to the body. For a large one it waits for one of the user's workers.
func (v *visit) work(step func() error) (err error) {
	if v.held <= freeBytes {
		return step()
	}
	v.Hub.Work(v.user, func() { err = step() })
	return err
}

func (v *visit) releaseMemory() {
	if charged := v.held - freeBytes; charged > 0 {
		v.share.memory.release(charged)
	}
	v.held = 0
}

// body takes memory only as bytes arrive, so a client that promises much and sends nothing costs little.
func (v *visit) body() ([]byte, error) {
	var data []byte
	renewedAt := 0 // How much had come when the deadline was last set.
	for max(int64(len(data)), v.request.ContentLength) <= maxBodyBytes {
		if len(data) == cap(data) {
			more := min(max(len(data), 2<<10), maxBodyBytes+1-len(data))
			if err := v.hold(bodyCopies * more); err != nil {
				return nil, err
			}
			data = slices.Grow(data, more)
		}
		count, err := v.request.Body.Read(data[len(data):cap(data)])
		data = data[:len(data)+count]
		if err == nil && len(data)-renewedAt >= transferBytes {
			renewedAt = len(data)
			v.control.SetReadDeadline(time.Now().Add(transferTimeout))
		}
		if err == io.EOF && len(data) <= maxBodyBytes {
			v.control.SetReadDeadline(time.Time{})
			return data, nil
		} else if err != nil && err != io.EOF {
			return nil, refuse(wire.Invalid, "the body did not arrive whole: %v", err)
		}
	}
	return nil, refuse(wire.TooLarge, "a body has at most %d bytes", maxBodyBytes)
}

func (v *visit) holdItems(count int) error {
	if count > maxItems {
		return refuse(wire.TooLarge, "a body has at most %d lines or JSON values: split the append", maxItems)
	}
	return v.hold(count * bytesPerItem)
}

// decodeBody is strict. What a lenient decoder would drop or replace, such as a misspelt condition or a byte that is
// not text, would change what is saved.
func (v *visit) decodeBody(into any) error {
	data, err := v.body()
	if err != nil {
		return err
	}
	return v.work(func() error { return v.decode(data, into) })
}

func (v *visit) decode(data []byte, into any) error {
	values, wellFormed := survey(data)
	if !wellFormed || !utf8.Valid(data) {
		return refuse(wire.Invalid, "the body is not valid Unicode: send bytes that are not text as value_base64")
	}
	if err := v.holdItems(values); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return refuse(wire.Invalid, "the body is not the JSON that /v1/openapi.yaml describes: %v", err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return refuse(wire.Invalid, "the body goes on after its JSON object")
	}
	if name, found := repeatedField(data); found {
		return refuse(wire.Invalid, "an object in the body has the field %q twice", name)
	}
	return nil
}

// repeatedField looks for an object that gives a field twice, which encoding/json would merge in silence. The JSON has
// been decoded, so it is valid, and each object has only the few fields that its type knows.
func repeatedField(data []byte) (name string, found bool) {
	var open [][]string // The fields so far of each object that has begun.
	var lastString []byte
	for at := 0; at < len(data); at++ {
		switch data[at] {
		case '{':
			open = append(open, nil)
		case '}':
			open = open[:len(open)-1]
		case '"':
			start := at
			for at++; data[at] != '"'; at++ {
				if data[at] == '\\' {
					at++
				}
			}
			lastString = data[start : at+1]
		case ':':
			json.Unmarshal(lastString, &name)
			fields := &open[len(open)-1]
			// The decoder ignores case.
			if slices.ContainsFunc(*fields, func(field string) bool { return strings.EqualFold(field, name) }) {
				return name, true
			}
			*fields = append(*fields, name)
		}
	}
	return "", false
}

// survey counts about how many values some JSON has, without building them. It also finds an escape that is half of
// a surrogate pair, which encoding/json would silently turn into another character.
func survey(data []byte) (values int, wellFormed bool) {
	quoted, secondHalfAt := false, -1
	for at := 0; at < len(data); at++ {
		if (at == secondHalfAt) != (data[at] == '\\' && escapes(data[at:], "cdefCDEF")) {
			return 0, false
		}
		switch data[at] {
		case '"':
			quoted = !quoted
		case ',':
			if !quoted {
				values++
			}
		case '\\':
			if escapes(data[at:], "89abAB") {
				secondHalfAt = at + len(`\ud800`)
			}
			at++
		}
	}
	return values + 1, true
}

// escapes reports whether the text begins with \ud and one of the digits.
func escapes(text []byte, digits string) bool {
	return len(text) > 3 && text[1] == 'u' && text[2]|0x20 == 'd' && bytes.ContainsAny(text[3:4], digits)
}
