package input

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
)

// ReadFile is os.ReadFile for whatever a person may have saved: configs, passwords, certificates and the like. Editors on Windows
// add a byte order mark, and PowerShell's ">" writes UTF-16.
func ReadFile(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoded, err := Text(bytes.NewReader(saved), "")
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(decoded)
	if err == nil && bytes.IndexByte(text, 0) >= 0 {
		err = errors.New("it has zero bytes, as UTF-16 without a byte order mark has: save it as UTF-8")
	}
	if err != nil {
		return nil, &fs.PathError{Op: "read", Path: path, Err: err}
	}
	return text, nil
}
