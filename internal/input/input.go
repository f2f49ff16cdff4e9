// Package input turns the text that people send into entries' values, in the same way for HTTP and the command line.
package input

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/transform"
)

// Text reads the source as UTF-8, without a byte order mark. A mark outranks the charset. With neither, or with UTF-8, the
// bytes pass unchanged whether or not they are text. It fails only for a charset that it does not know.
func Text(source io.Reader, charset string) (io.Reader, error) {
	var decoder transform.Transformer = transform.Nop
	if charset != "" && !strings.EqualFold(charset, "utf8") { // A common spelling that IANA does not list.
		encoding, err := ianaindex.IANA.Encoding(charset)
		if err != nil || encoding == nil {
			return nil, fmt.Errorf("the charset %.64q is not known: send UTF-8", charset)
		}
		if encoding != unicode.UTF8 {
			decoder = encoding.NewDecoder()
		}
	}
	// BOMOverride waits for three bytes, which would hold up a short first line from a pipe. No mark begins below 0xef.
	buffered := bufio.NewReader(source)
	first, err := buffered.Peek(1)
	if err == io.EOF {
		return new(bytes.Reader), nil // A terminal reports its end only once.
	}
	if err == nil && (begins(buffered, "\xff\xfe\x00\x00") || begins(buffered, "\x00\x00\xfe\xff")) {
		decoder = utf32.UTF32(utf32.BigEndian, utf32.ExpectBOM).NewDecoder() // BOMOverride would take the first for UTF-16.
	} else if err != nil || first[0] >= 0xef {
		decoder = unicode.BOMOverride(decoder)
	}
	if decoder == transform.Nop {
		return buffered, nil
	}
	return transform.NewReader(buffered, strict{decoder}), nil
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

// strict fails where a decoder would put a replacement character in silence.
type strict struct{ transform.Transformer }

func (s strict) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	replacement := []byte("\ufffd")
	written, read, err = s.Transformer.Transform(dst, src, atEOF)
	if at := bytes.Index(dst[:written], replacement); at >= 0 && !bytes.Contains(src[:read], replacement) {
		return at, read, errors.New("the text is not valid in the charset that it declares: send it as UTF-8")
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
