// Package jsonline gives pure code JSON and dates, from packages that it may not import. Each result depends only on the arguments.
package jsonline

import (
	"bytes"
	"encoding/json"
	"time"
)

// Encode makes one line without its end, in which maps are in the order of their keys.
func Encode(value any) ([]byte, error) {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(text.Bytes(), []byte("\n")), err
}

// Date writes milliseconds since 1970 as RFC 3339 does, in UTC.
func Date(millis int64) string {
	return time.UnixMilli(millis).UTC().Format("2006-01-02T15:04:05.000Z")
}
