package web

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/golang/snappy"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"tideline/internal/core/wire"
	"tideline/internal/input"
)

// maxCodings bounds the work of one body, since each layer may expand to maxBodyBytes.
const maxCodings = 2

// coding is a Content-Encoding that the door can undo.
type coding struct {
	open func(coded *bytes.Buffer) (io.Reader, error)
	// workingBytes is the most memory that the decoder takes on the word of a few bytes, whatever they expand to.
	workingBytes int
}

var codings = map[string]coding{
	"gzip":    {open: openGzip},
	"x-gzip":  {open: openGzip},
	"deflate": {open: func(coded *bytes.Buffer) (io.Reader, error) { return zlib.NewReader(coded) }},
	"lz4":     {func(coded *bytes.Buffer) (io.Reader, error) { return lz4.NewReader(coded), nil }, maxBodyBytes},
	"snappy":  {openSnappy, maxBodyBytes},
	"zstd":    {openZstd, 2 * maxBodyBytes},
}

func openGzip(coded *bytes.Buffer) (io.Reader, error) { return gzip.NewReader(coded) }

// openZstd starts no goroutines, so its reader need not be closed.
func openZstd(coded *bytes.Buffer) (io.Reader, error) {
	return zstd.NewReader(coded, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxBodyBytes), zstd.WithDecodeBuffersBelow(0))
}

// openSnappy takes one block, as Prometheus and Vector send it.
func openSnappy(coded *bytes.Buffer) (io.Reader, error) {
	block := coded.Next(coded.Len())
	if length, err := snappy.DecodedLen(block); err == nil && length > maxBodyBytes {
		return nil, errBodyTooLarge
	}
	expanded, err := snappy.Decode(nil, block)
	return bytes.NewReader(expanded), err
}

// codingsUsed lists the body's codings in the order that they were applied.
func (v *visit) codingsUsed() (names []string, err error) {
	for _, name := range listIn(v.request.Header, "Content-Encoding") {
		if name = strings.ToLower(name); name == "identity" {
			continue
		}
		if _, known := codings[name]; !known || len(names) == maxCodings {
			offered := strings.Join(slices.Sorted(maps.Keys(codings)), ", ")
			v.response.Header().Set("Accept-Encoding", offered)
			return nil, unsupported(http.StatusUnsupportedMediaType,
				"the Content-Encoding %.64q cannot be decoded: use up to %d of %s", name, maxCodings, offered)
		}
		names = append(names, name)
	}
	return names, nil
}

// expandBody undoes one coding. However small the body, that may be much work, so it waits for one of the user's workers.
func (v *visit) expandBody(name string, data []byte) (expanded []byte, err error) {
	coding, coded, held := codings[name], bytes.NewBuffer(data), v.held
	if err := v.hold(coding.workingBytes); err != nil {
		return nil, err
	}
	v.Hub.Work(v.user, func() {
		var decoder io.Reader
		if decoder, err = coding.open(coded); err == nil {
			expanded, err = v.drain(decoder)
		}
	})
	if err == nil && (coded.Len() > 0 || len(data) == 0) {
		err = errors.New("it is empty, or bytes follow its end")
	}
	if err != nil {
		return nil, asInvalid(err, "the body is not the %s that its Content-Encoding says", name)
	}
	v.releaseTo(held)
	return expanded, v.hold(bodyCopies * max(len(expanded)-len(data), 0))
}

// contentType is the body's media type, in lower case, and its charset. Either may be empty.
func (v *visit) contentType() (media, charset string, err error) {
	given := v.request.Header.Get("Content-Type")
	if given == "" {
		return "", "", nil
	}
	media, parameters, err := mime.ParseMediaType(given)
	if err == mime.ErrInvalidMediaParameter && !strings.Contains(strings.ToLower(given), "charset") {
		err = nil // No other parameter means anything here.
	}
	switch {
	case err != nil:
		return "", "", refuse(wire.Invalid, "the Content-Type %.128q cannot be read: %v", given, err)
	case strings.HasPrefix(media, "multipart/"):
		return "", "", unsupported(http.StatusUnsupportedMediaType,
			"a multipart body would be saved with its boundaries: send the content alone, as curl's --data-binary does")
	}
	return media, parameters["charset"], nil
}

func isNDJSON(media string) bool {
	switch strings.Replace(media, "/x-", "/", 1) {
	case "application/ndjson", "application/jsonl", "application/jsonlines":
		return true
	}
	return false
}

// text is the body in UTF-8, without a byte order mark.
func (v *visit) text(charset string) (text []byte, err error) {
	held := v.held
	body, err := v.body()
	if err != nil {
		return nil, err
	}
	decoder, err := input.Text(bytes.NewReader(body), charset)
	if err != nil {
		return nil, unsupported(http.StatusUnsupportedMediaType, "%v", err)
	}
	// The text takes the body's place, and so its charge. Otherwise a small body would need twice its free allowance.
	err = v.work(func() (err error) {
		v.releaseTo(held)
		text, err = v.drain(decoder)
		return err
	})
	if err != nil {
		return nil, asInvalid(err, "the body cannot be read")
	}
	return text, nil
}
