// Package input reads the text that people send or save, in the same way everywhere: entries' values, files and TOML.
package input

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/transform"
)

// Text reads the source as UTF-8, without a byte order mark. A mark outranks the charset. With neither, or with UTF-8, the
// bytes pass unchanged whether or not they are text. It fails only for a charset that it does not know.
func Text(source io.Reader, charset string) (io.Reader, error) {
	declared := unicode.UTF8
	if charset != "" && !strings.EqualFold(charset, "utf8") { // A common spelling that IANA does not list.
		var err error
		if declared, err = ianaindex.IANA.Encoding(charset); err != nil || declared == nil {
			return nil, fmt.Errorf("the charset %.64q is not known: send UTF-8", charset)
		}
	}
	buffered := bufio.NewReader(source)
	if _, err := buffered.Peek(1); err == io.EOF {
		return new(bytes.Reader), nil // A terminal reports its end only once.
	} else if err == nil {
		declared = takeMark(buffered, declared)
	}
	if declared == unicode.UTF8 {
		return buffered, nil
	}
	return transform.NewReader(buffered, strict{declared.NewDecoder(), spell(declared, replacement), max(len(spell(declared, "a")), 1)}), nil
}

// takeMark reads any byte order mark, and gives its encoding.
func takeMark(source *bufio.Reader, otherwise encoding.Encoding) encoding.Encoding {
	for _, known := range []struct {
		mark     string
		encoding encoding.Encoding
	}{
		{"\xff\xfe\x00\x00", utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM)}, // It begins as UTF-16's does.
		{"\x00\x00\xfe\xff", utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM)},
		{"\xff\xfe", unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)},
		{"\xfe\xff", unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)},
		{"\xef\xbb\xbf", unicode.UTF8},
	} {
		if begins(source, known.mark) {
			_, _ = source.Discard(len(known.mark)) // They are in the buffer.
			return known.encoding
		}
	}
	return otherwise
}

// begins waits for no byte beyond the first that differs from the mark.
func begins(source *bufio.Reader, mark string) bool {
	for length := 1; length <= len(mark); length++ {
		if start, _ := source.Peek(length); string(start) != mark[:length] {
			return false
		}
	}
	return true
}

const replacement = "\ufffd"

// spell gives a character's bytes in an encoding, without any mark that would come before them. They are none if it has no such character.
func spell(in encoding.Encoding, character string) []byte {
	once, _ := in.NewEncoder().String(character)
	twice, _ := in.NewEncoder().String(character + character)
	return []byte(twice[len(once):])
}

// strict fails where a decoder would put a replacement character in silence.
type strict struct {
	transform.Transformer
	spelled   []byte // That character, as the source may rightly have it.
	unitBytes int
}

func (s strict) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	written, read, err = s.Transformer.Transform(dst, src, atEOF)
	unexplained := bytes.Count(dst[:written], []byte(replacement))
	for at := 0; at < read && unexplained > 0 && len(s.spelled) > 0; at += s.unitBytes {
		if bytes.HasPrefix(src[at:read], s.spelled) {
			unexplained--
		}
	}
	if unexplained > 0 {
		return bytes.Index(dst, []byte(replacement)), read, errors.New("the text is not valid in the charset that it declares: send it as UTF-8")
	}
	return written, read, err
}

// Format is what the lines of a text hold.
type Format uint8

const (
	// Lines makes a value of every line, even an empty one.
	Lines Format = iota
	// NDJSON requires each line to be JSON, and skips blank ones.
	NDJSON
)

// Value is a line without its LF or CRLF. It is nil for a line that is to be skipped.
func (f Format) Value(line []byte) ([]byte, error) {
	if rest, ended := bytes.CutSuffix(line, []byte("\n")); ended {
		line = bytes.TrimSuffix(rest, []byte("\r"))
	}
	switch {
	case f == Lines || json.Valid(line):
		return line, nil
	case len(bytes.TrimSpace(line)) == 0:
		return nil, nil
	}
	return nil, fmt.Errorf("each line of NDJSON is one whole JSON value, but here: %w", json.Unmarshal(line, new(json.RawMessage)))
}
