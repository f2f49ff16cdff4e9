//go:build clients

package languages

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func one(stream, value string) []record { return []record{{Stream: stream, Value: []byte(value)}} }

func TestEachLanguageKeepsBytesAndTellsRefusals(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	inEachLanguage(t, func(t *testing.T, language string) {
		d, stream := startDriver(t, language, settings{URLs: urlOf(cluster.Node(1))}), language+"/büro +&%😀"
		sent := []record{
			{Key: []byte{}, Value: []byte("\ufefftwo\r\n\r\ncrates\u2028 ü😀: \x00\n\ndata: x"), Time: 1799060574000},
			{Key: []byte{0xff, 0}, Value: bytes.Repeat([]byte{0xc3, 0x28, 1}, 300_000), Time: -1},
			{Value: []byte(strings.Repeat("😀é", 100_000)), Time: 1 << 45},
			{Value: []byte{}, Time: 1, Headers: []header{{"a", nil}, {"a", []byte{}}, {"é", []byte{0xfe}}}},
			{Time: 2},
		}
		for i := range sent {
			sent[i].Stream = stream
		}
		first := d.expect(t, "saved", call{Do: "append", Records: sent, If: map[string]uint64{stream: 0}})
		read := d.expect(t, "saved", call{Do: "read", Streams: []string{stream}}).entries
		for i, record := range sent {
			if len(read) == len(sent) && len(read[i].Headers) == 0 {
				read[i].Headers = nil
			}
			if len(read) != len(sent) || !reflect.DeepEqual(read[i], entry{first.Index + uint64(i), uint64(i), record}) {
				t.Fatalf("of %d entries, number %d is not as it was sent", len(read), i)
			}
		}

		stale := d.expect(t, "refused condition_failed", call{Do: "append", Records: one(stream, "x"), If: map[string]uint64{stream: 1 << 40}})
		if end := d.expect(t, "saved", call{Do: "end", Streams: []string{stream}}); stale.Offset != 5 || end.Offset != 5 {
			t.Errorf("the stream is said to end at %d and at %d, and not at 5", stale.Offset, end.Offset)
		}
		d.expect(t, "refused invalid", call{Do: "append", Records: one("", "x")})
		d.expect(t, "refused too_large", call{Do: "append", Records: one(stream, strings.Repeat("x", 2<<20))})
		d.expect(t, "refused too_large", call{Do: "append", Records: one(stream, strings.Repeat("x", 17<<20))})

		keyed := call{Do: "append", Records: one(stream, "once"), Key: language}
		saved := d.expect(t, "saved", keyed)
		if again := startDriver(t, language, settings{URLs: urlOf(cluster.Node(2))}).expect(t, "saved", keyed); again.Index != saved.Index || saved.Offset != 5 {
			t.Errorf("an append at offset %d and index %d was repeated at index %d", saved.Offset, saved.Index, again.Index)
		}
	})
}

func TestEachLanguageReportsRemovedEntries(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	inEachLanguage(t, func(t *testing.T, language string) {
		d := startDriver(t, language, settings{URLs: urlOf(cluster.Node(1))})
		first := d.expect(t, "saved", call{Do: "append", Records: append(one(language, "old"), one(language, "new")...)})
		_, err := goClient(t, cluster).Trim(t.Context(), language, 1)
		must(t, err)
		read := call{Do: "read", Streams: []string{language}, From: &first.Index}
		d.expect(t, "refused gone", read)
		read.Skip = true
		got := d.expect(t, "saved", read)
		if len(got.entries) != 1 || len(got.removals) != 1 || got.removals[0].From > first.Index || got.removals[0].Until <= first.Index {
			t.Errorf("beside a removed entry at %d, it got %+v and %+v", first.Index, got.entries, got.removals)
		}
	})
}

func TestEachLanguagesProducerSavesAPrefixAndItsJobSplitsLargeOutput(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	inEachLanguage(t, func(t *testing.T, language string) {
		d, log := startDriver(t, language, settings{URLs: urlOf(cluster.Node(1))}), goClient(t, cluster)
		long := call{Do: "produce"}
		for i := range 60 {
			long.Records = append(long.Records, record{Stream: language, Key: []byte(strconv.Itoa(i)), Value: make([]byte, 500<<10)})
		}
		long.Records[50].Stream = ""
		got := d.expect(t, "refused invalid", long)
		saved := readAll(t, log, client.Query{Streams: []string{language}, Linearizable: true})
		if got.saved != len(saved) || got.saved < 40 || got.saved > 50 || string(saved[got.saved-1].Key) != strconv.Itoa(got.saved-1) {
			t.Fatalf("the producer says that %d records are saved, and %d are", got.saved, len(saved))
		}

		output := language + " copies"
		d.start(call{Do: "process", Key: language + "/job", Streams: []string{language}, Into: output}, func(end report) { t.Errorf("the job ended: %+v", end) })
		eventually(t, "the job has copied all", func() bool {
			return d.expect(t, "saved", call{Do: "end", Streams: []string{output}}).Offset == uint64(len(saved))
		})
	})
}

// gateway passes requests on to a node, and hides the members so that a client has no way round it.
func gateway(t *testing.T, node *local.Node, meddle func(*http.Response) error) *httptest.Server {
	target, _ := url.Parse(urlOf(node))
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) },
		ModifyResponse: func(response *http.Response) error {
			if response.Request.URL.Path != "/v1/status" {
				return meddle(response)
			}
			response.Header.Del("Content-Length")
			defer response.Body.Close()
			response.Body = io.NopCloser(strings.NewReader(`{"members": []}`))
			return nil
		},
		ErrorHandler: func(response http.ResponseWriter, _ *http.Request, err error) {
			if err == io.EOF {
				panic(http.ErrAbortHandler)
			}
			response.WriteHeader(http.StatusServiceUnavailable)
		},
	})
	t.Cleanup(server.Close)
	return server
}

func TestEachLanguageKeepsSavedRefusedAndUnknownApart(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	inEachLanguage(t, func(t *testing.T, language string) {
		var losses atomic.Int64
		lossy := gateway(t, cluster.Node(1), func(response *http.Response) error {
			if response.Request.URL.Path != "/v1/append" || losses.Load() == 0 {
				return nil
			}
			return []error{io.EOF, io.ErrClosedPipe}[losses.Add(-1)%2] // A broken connection, or the gateway's own 503.
		})
		d := startDriver(t, language, settings{URLs: lossy.URL, Seconds: 5})
		losses.Store(4)
		d.expect(t, "saved", call{Do: "append", Records: one(language, "answered late")})
		losses.Store(1 << 30)
		d.expect(t, "unknown", call{Do: "append", Records: one(language, "never answered")})
		losses.Store(0)
		if next := d.expect(t, "saved", call{Do: "append", Records: one(language, "next")}); next.Offset != 2 {
			t.Errorf("the third append has offset %d", next.Offset)
		}
		// A lost refusal leaves a doubt that the next refusal does not lift.
		losses.Store(1)
		d.expect(t, "unknown", call{Do: "append", Records: one(language, "stale"), If: map[string]uint64{language: 9}})

		lossy.Close()
		startDriver(t, language, settings{URLs: lossy.URL, Seconds: 1}).expect(t, "refused unavailable", call{Do: "append", Records: one(language, "x")})
		other := httptest.NewServer(http.NotFoundHandler())
		defer other.Close()
		startDriver(t, language, settings{URLs: other.URL}).expect(t, "refused not_tideline", call{Do: "append", Records: one(language, "x")})
	})
}

func TestEachLanguageResumesAReadThatIsCutShort(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	inEachLanguage(t, func(t *testing.T, language string) {
		cutting := gateway(t, cluster.Node(1), func(response *http.Response) error {
			if response.Request.URL.Path == "/v1/follow" {
				response.Body = struct {
					io.Reader
					io.Closer
				}{io.LimitReader(response.Body, 10_001), response.Body}
			}
			return nil
		})
		d := startDriver(t, language, settings{URLs: cutting.URL})
		d.expect(t, "saved", call{Do: "produce", Records: one(language, strings.Repeat("é", 300)), Times: 200})
		read := d.expect(t, "saved", call{Do: "read", Streams: []string{language}}).entries
		for i, e := range read {
			if len(read) != 200 || e.Offset != uint64(i) || string(e.Value) != strings.Repeat("é", 300) {
				t.Fatalf("entry %d of %d has offset %d and %d bytes", i, len(read), e.Offset, len(e.Value))
			}
		}
		if len(read) == 0 {
			t.Error("it read nothing")
		}
	})
}

func TestEachLanguageLogsIn(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3, Secure: true, Configure: func(settings *config.Config) {
		securitytest.AddListener(settings, "services", "127.0.0.2", config.ByCertificate)
	}})
	inEachLanguage(t, func(t *testing.T, language string) {
		node, appending := cluster.Node(1), call{Do: "append", Records: one(language, "x")}
		address, authority := "https://"+node.Config.HTTP, filepath.Join(filepath.Dir(node.ConfigPath), security.AuthorityFile)
		as := func(login settings) *driver { return startDriver(t, language, login) }
		as(settings{URLs: address, CA: authority, User: security.Admin, Password: cluster.Admin().Password}).expect(t, "saved", appending)
		as(settings{URLs: address, CA: authority, User: security.Admin, Password: "wrong"}).expect(t, "refused unauthenticated", appending)
		as(settings{URLs: address, User: security.Admin, Password: cluster.Admin().Password}).expect(t, "refused untrusted", appending)
		certified := settings{URLs: strings.Replace(address, "127.0.0.1", "127.0.0.2", 1), CA: authority}
		as(certified).expect(t, "refused unauthenticated", appending)
		certified.Cert, certified.Key = securitytest.Cluster{T: t, Dir: filepath.Dir(authority)}.Client(security.Admin)
		as(certified).expect(t, "saved", appending)
		malformed := filepath.Join(t.TempDir(), "token")
		must(t, os.WriteFile(malformed, []byte("a.b.c"), 0o600))
		if got := as(settings{URLs: address, CA: authority, Token: malformed}).expect(t, "refused unauthenticated", appending); !strings.Contains(got.Detail, "token") {
			t.Errorf("the node saw no token: %s", got.Detail)
		}
	})
}
