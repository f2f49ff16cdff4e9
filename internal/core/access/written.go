package access

import "strings"

// People write a right otherwise than the log keeps it, so that the shortest form gives least:
//
//	written   kept      covers
//	orders    =orders   that name
//	orders.   orders.   all that begin so, since it ends in a separator
//	orders*   orders    all that begin so
//	=orders.  =orders.  that name
//	*         *         everything

const separators = ".-_/:#"

// ParsePrefixes takes a right as it is written. What is malformed stays so, for Rights.Check to refuse.
func ParsePrefixes(written []string) (prefixes Prefixes) {
	for _, text := range written {
		prefixes = append(prefixes, parsePrefix(text))
	}
	return prefixes
}

func parsePrefix(text string) string {
	start, isPattern := strings.CutSuffix(text, Everything)
	switch {
	case start == "", strings.HasPrefix(text, Exactly), strings.Contains(start, Everything):
		return text
	case isPattern, strings.TrimRight(text, separators) != text:
		return start
	}
	return Exactly + text
}

// Written is the inverse of ParsePrefixes. It is never nil.
func (p Prefixes) Written() []string {
	written := make([]string, len(p))
	for i, prefix := range p {
		switch name := strings.TrimPrefix(prefix, Exactly); prefix {
		case parsePrefix(name):
			written[i] = name
		case parsePrefix(prefix):
			written[i] = prefix
		default:
			written[i] = prefix + Everything
		}
	}
	return written
}
