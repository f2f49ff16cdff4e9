package input

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// DecodeTOML reads TOML in which an unknown key is an error. Its errors give the line, and speak of the text and not of Go's types.
func DecodeTOML(text []byte, into any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into)
	if strict, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var unknown []error
		for _, missing := range strict.Errors {
			line, _ := missing.Position()
			unknown = append(unknown, fmt.Errorf("line %d: unknown key %q", line, strings.Join(missing.Key(), ".")))
		}
		return errors.Join(unknown...)
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("line %d: %s", line, explain(text, malformed))
	}
	return err
}

// The decoder tells of a value of the wrong type only in words.
var mismatch = regexp.MustCompile(`cannot decode TOML (.+?) into (?:.* of type )?(\S+)$`)

func explain(text []byte, err *toml.DecodeError) string {
	line, column := err.Position()
	whole := bytes.Split(text, []byte("\n"))[line-1]
	rest := whole[min(column-1, len(whole)):]
	if found := mismatch.FindStringSubmatch(err.Error()); found != nil {
		key, _, _ := bytes.Cut(whole, []byte("="))
		return fmt.Sprintf("%s cannot be %s", bytes.TrimSpace(key), describeMismatch(found[1], found[2]))
	}
	// The decoder names only a character's first byte, as if the text were Latin-1.
	switch character, size := utf8.DecodeRune(rest); {
	case character == utf8.RuneError && size == 1:
		return "the text is not UTF-8: save the file as UTF-8"
	case character == '\r' && len(rest) > 1:
		return "a line ends in CR alone: save the file with LF or CRLF"
	case size <= 1:
		return err.Error()
	case unicode.IsSpace(character):
		return fmt.Sprintf("column %d has %U, a no-break or other special space: type a plain one", column, character)
	case !unicode.IsGraphic(character):
		return fmt.Sprintf("column %d has the invisible character %U: delete it", column, character)
	default:
		return fmt.Sprintf("column %d cannot have %#U: outside comments and strings in straight quotes, TOML is plain ASCII", column, character)
	}
}

func describeMismatch(given, wantedType string) string {
	switch {
	case strings.HasPrefix(wantedType, "[]"):
		return "one value: it needs a list in square brackets"
	case wantedType == "bool":
		return "that: it needs true or false, without quotes"
	case wantedType == "string":
		return "that: it needs text in quotes"
	case given == "string":
		return "text: write a number without quotes"
	case given == "float":
		return "a fraction: it needs a whole number"
	}
	return "a TOML " + given
}
