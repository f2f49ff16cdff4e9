// Package mocks3 stands in for a distant S3, on loopback, in runs that measure the archive.
package mocks3

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tideline/internal/server/config"
)

const bucket = "log"

// Store is a mock of S3 in which each request has a delay and a rate of its own. It keeps a file for each object, and sends
// those without copying them, since it shares the machine with what is measured.
type Store struct {
	*httptest.Server
	RefusesPuts atomic.Bool
	Gets, Sent  atomic.Int64

	dir            string
	delay          time.Duration
	bytesPerSecond float64
}

// New makes one that keeps its objects beneath a directory, and has no Server.
func New(dir string, delay time.Duration, bytesPerSecond float64) (*Store, error) {
	s := &Store{dir: dir, delay: delay, bytesPerSecond: bytesPerSecond}
	return s, os.Mkdir(s.Objects(), 0o700)
}

// Start serves one on loopback.
func Start(dir string, delay time.Duration, bytesPerSecond float64) (*Store, error) {
	s, err := New(dir, delay, bytesPerSecond)
	if err == nil {
		s.Server = httptest.NewServer(s)
	}
	return s, err
}

// Objects is the directory with a file for each.
func (s *Store) Objects() string { return filepath.Join(s.dir, "objects") }

// Archive is the settings that lead to it.
func (s *Store) Archive() config.Archive {
	return config.Archive{S3: &config.S3{Endpoint: s.URL, Region: "here", Bucket: bucket, AccessKey: "a", SecretKey: "s"}}
}

// exchange is one request and its answer.
type exchange struct {
	http.ResponseWriter
	store   *Store
	request *http.Request
	began   time.Time
}

func (s *Store) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	e := exchange{response, s, request, time.Now()}
	key := keyOf(request)
	path := filepath.Join(s.Objects(), url.PathEscape(key))
	e.Header().Set("ETag", `"0"`)
	switch {
	case key == "":
		e.list()
	case request.Method == http.MethodGet:
		e.get(path)
	case request.Method == http.MethodPut && !s.RefusesPuts.Load():
		e.put(path)
	case request.Method == http.MethodHead:
		e.head(path)
	case request.Method == http.MethodDelete:
		e.await(0)
		os.Remove(path)
		e.WriteHeader(http.StatusNoContent)
	default:
		e.refuse(http.StatusServiceUnavailable, "ServiceUnavailable")
	}
}

// await returns when so many bytes would have moved. The mock's own work counts toward that time.
func (e exchange) await(bytes int64) {
	time.Sleep(e.store.delay + time.Duration(float64(bytes)/e.store.bytesPerSecond*1e9) - time.Since(e.began))
}

func (e exchange) refuse(status int, code string) {
	e.await(0)
	e.WriteHeader(status)
	fmt.Fprintf(e, "<Error><Code>%s</Code></Error>", code)
}

func (e exchange) put(path string) {
	file, err := os.CreateTemp(e.store.dir, "partial")
	if err != nil {
		e.refuse(http.StatusInternalServerError, "InternalError")
		return
	}
	defer os.Remove(file.Name())
	size, err := io.CopyBuffer(struct{ io.Writer }{file}, e.request.Body, make([]byte, 256<<10))
	e.await(size)
	publish := os.Rename
	if e.request.Header.Get("If-None-Match") != "" {
		publish = os.Link
	}
	if _, absent := os.Stat(path); absent != nil && e.request.Header.Get("If-Match") != "" {
		e.refuse(http.StatusNotFound, "NoSuchKey")
		return
	}
	if err = cmp.Or(err, file.Close()); err == nil {
		err = publish(file.Name(), path)
	}
	if os.IsExist(err) {
		e.refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	} else if err != nil {
		e.refuse(http.StatusInternalServerError, "InternalError")
	}
}

func (e exchange) head(path string) {
	e.await(0)
	info, err := os.Stat(path)
	if err != nil {
		e.WriteHeader(http.StatusNotFound)
		return
	}
	e.Header().Set("Last-Modified", info.ModTime().UTC().Format(http.TimeFormat))
	e.Header().Set("Content-Length", fmt.Sprint(info.Size()))
}

func (e exchange) get(path string) {
	e.store.Gets.Add(1)
	file, err := os.Open(path)
	if err != nil {
		e.refuse(http.StatusNotFound, "NoSuchKey")
		return
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	first, last := int64(0), size
	fmt.Sscanf(e.request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	if last = min(last, size-1); first > last {
		e.refuse(http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
		return
	}
	length := last + 1 - first
	e.Header().Set("Last-Modified", e.began.UTC().Format(http.TimeFormat))
	e.Header().Set("Content-Type", "application/octet-stream")
	e.Header().Set("Content-Length", fmt.Sprint(length))
	e.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, size))
	e.WriteHeader(http.StatusPartialContent)
	e.store.Sent.Add(length)
	_, err = file.Seek(first, io.SeekStart)
	for done := int64(0); done < length && err == nil; {
		step := min(length-done, 1<<20)
		done += step
		e.await(done)
		_, err = io.CopyN(e.ResponseWriter, file, step)
	}
}

func (e exchange) list() {
	var page listing
	query := e.request.URL.Query()
	after := cmp.Or(query.Get("continuation-token"), query.Get("start-after"))
	files, _ := os.ReadDir(e.store.Objects())
	for _, file := range files {
		if key, _ := url.PathUnescape(file.Name()); key > after && strings.HasPrefix(key, query.Get("prefix")) {
			page.Contents = append(page.Contents, object{key})
		}
	}
	page.cut(query)
	e.await(0)
	xml.NewEncoder(e).Encode(page)
}

type object struct{ Key string }

type listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string
	Contents              []object
}

// cut sorts the keys, and leaves a page of them.
func (l *listing) cut(query url.Values) {
	slices.SortFunc(l.Contents, func(a, b object) int { return cmp.Compare(a.Key, b.Key) })
	most, _ := strconv.Atoi(query.Get("max-keys"))
	if most = cmp.Or(most, 1000); len(l.Contents) > most || l.IsTruncated {
		l.IsTruncated, l.NextContinuationToken, l.Contents = true, l.Contents[most-1].Key, l.Contents[:most]
	}
}
