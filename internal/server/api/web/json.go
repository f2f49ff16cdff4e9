package web

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"tideline/internal/core/wire"
)

// jsonText is a key or a value. A JSON string stands for its contents, and any other JSON for its own text, less the white
// space between its tokens. Numbers and the order of fields stay as they were written.
type jsonText string

func (t *jsonText) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return unquote(data, (*string)(t))
	}
	var compact bytes.Buffer
	err := json.Compact(&compact, data)
	*t = jsonText(compact.String())
	return err
}

// unquote takes a string that a decoder has already scanned. To start another decoder for each was a third of an append's decoding.
func unquote(quoted []byte, into *string) error {
	if bytes.IndexByte(quoted, '\\') >= 0 || !utf8.Valid(quoted) {
		return json.Unmarshal(quoted, into)
	}
	*into = string(quoted[1 : len(quoted)-1])
	return nil
}

// holdJSON checks that the text can be decoded without replacing any of it, and charges for the values that it has.
func (v *visit) holdJSON(text []byte) error {
	values, wellFormed := survey(text)
	if !wellFormed || !utf8.Valid(text) {
		return refuse(wire.Invalid, "the body is not valid Unicode: give its charset in Content-Type, "+
			"and send bytes that are not text as value_base64")
	}
	return v.holdItems(values)
}

// decodeJSON is strict. What a lenient decoder would drop, such as a misspelt condition, would change what is saved.
func decodeJSON(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return explainJSON(err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return errors.New("it goes on after its first object; for one entry a line, send Content-Type: " + typeNDJSON)
	}
	if name, found := repeatedField(data); found {
		return fmt.Errorf("an object has the field %q twice", name)
	}
	return nil
}

// explainJSON says in JSON's terms what the decoder says in Go's.
func explainJSON(err error) error {
	switch err := err.(type) {
	case *json.SyntaxError:
		return fmt.Errorf("%w, at byte %d", err, err.Offset)
	case base64.CorruptInputError:
		return fmt.Errorf("a field that ends in _base64 is not standard, padded base64 from its byte %d on", int64(err))
	case *json.UnmarshalTypeError:
		where, wanted := "the whole", "a whole number that is not negative"
		if err.Field != "" {
			where = fmt.Sprintf("%q", err.Field[strings.LastIndex(err.Field, ".")+1:])
		}
		switch kind := err.Type.Kind(); {
		case kind == reflect.String || err.Type == reflect.TypeFor[[]byte]():
			wanted = "a string"
		case kind == reflect.Slice:
			wanted = "an array"
		case kind == reflect.Struct:
			wanted = "an object"
		}
		return fmt.Errorf("%s has a JSON %s in place of %s", where, err.Value, wanted)
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return errors.New("it is empty, or cut short")
	}
	return err
}

// repeatedField looks for an object that gives a field twice, which encoding/json would merge in silence. The JSON has
// been decoded, so it is valid. Outside keys and values, which are the user's own, each object has only a few fields.
func repeatedField(data []byte) (name string, found bool) {
	var open [][]string // The fields so far of each object that has begun.
	usersDepth := 0     // How many more have begun within a key or a value.
	var lastString []byte
	for at := 0; at < len(data); at++ {
		switch next := data[at]; {
		case next == '{' && (usersDepth > 0 || len(open) > 0 && endsWithUsersField(open[len(open)-1])):
			usersDepth++
		case next == '{':
			open = append(open, nil)
		case next == '}' && usersDepth > 0:
			usersDepth--
		case next == '}':
			open = open[:len(open)-1]
		case next == '"':
			start := at
			for at++; data[at] != '"'; at++ {
				if data[at] == '\\' {
					at++
				}
			}
			lastString = data[start : at+1]
		case next == ':' && usersDepth == 0:
			unquote(lastString, &name)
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

func endsWithUsersField(fields []string) bool {
	last := fields[len(fields)-1]
	return strings.EqualFold(last, "key") || strings.EqualFold(last, "value")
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
