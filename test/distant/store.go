package main

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const bucket = "log"

// store is a mock of S3 in which each request has a delay and a rate of its own. It keeps a file for each object, and sends
// those without copying them, since it shares the machine with what is measured.
type store struct {
	dir            string
	delay          time.Duration
	bytesPerSecond float64

	refusesPuts atomic.Bool
	gets, sent  atomic.Int64
}

// exchange is one request and its answer.
type exchange struct {
	http.ResponseWriter
	store   *store
	request *http.Request
	began   time.Time
}

func (s *store) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	e := exchange{response, s, request, time.Now()}
	key := strings.TrimPrefix(request.URL.Path, "/"+bucket+"/")
	path := filepath.Join(s.dir, "objects", url.PathEscape(key))
	e.Header().Set("ETag", `"0"`)
	switch {
	case key == "":
		e.list()
	case request.Method == http.MethodGet:
		e.get(path)
	case request.Method == http.MethodPut && !s.refusesPuts.Load():
		e.put(path)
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
	if err = cmp.Or(err, file.Close()); err == nil {
		err = publish(file.Name(), path)
	}
	if os.IsExist(err) {
		e.refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	} else if err != nil {
		e.refuse(http.StatusInternalServerError, "InternalError")
	}
}

func (e exchange) get(path string) {
	e.store.gets.Add(1)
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
	e.store.sent.Add(length)
	_, err = file.Seek(first, io.SeekStart)
	for done := int64(0); done < length && err == nil; {
		step := min(length-done, 1<<20)
		done += step
		e.await(done)
		_, err = io.CopyN(e.ResponseWriter, file, step)
	}
}

func (e exchange) list() {
	type object struct{ Key string }
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
		Contents              []object
	}
	query := e.request.URL.Query()
	after := cmp.Or(query.Get("continuation-token"), query.Get("start-after"))
	files, _ := os.ReadDir(filepath.Join(e.store.dir, "objects"))
	for _, file := range files {
		if key, _ := url.PathUnescape(file.Name()); key > after && strings.HasPrefix(key, query.Get("prefix")) {
			page.Contents = append(page.Contents, object{key})
		}
	}
	slices.SortFunc(page.Contents, func(a, b object) int { return cmp.Compare(a.Key, b.Key) })
	most, _ := strconv.Atoi(query.Get("max-keys"))
	if most = cmp.Or(most, 1000); len(page.Contents) > most {
		page.IsTruncated, page.NextContinuationToken, page.Contents = true, page.Contents[most-1].Key, page.Contents[:most]
	}
	e.await(0)
	xml.NewEncoder(e).Encode(page)
}
