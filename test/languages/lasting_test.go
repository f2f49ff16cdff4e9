//go:build clients

package languages

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// tail gathers the values that a follow gives.
type tail struct {
	mutex  sync.Mutex
	values []string
}

func (d *driver) follow(t *testing.T, c call) *tail {
	f := new(tail)
	c.Do = "follow"
	d.start(c, func(next report) {
		if next.Entry == nil {
			t.Errorf("a follow in %s ended as %s %s: %s", d.language, next.Outcome, next.Reason, next.Detail)
			return
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.values = append(f.values, string(next.Entry.Value))
	})
	return f
}

func (f *tail) got() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.values)
}

func (f *tail) await(t *testing.T, want ...string) {
	t.Helper()
	eventually(t, "a follower has "+strings.Join(want, ", "), func() bool { return len(f.got()) >= len(want) })
	if got := f.got(); !slices.Equal(got, want) {
		t.Errorf("a follower got %q, and not %q", got, want)
	}
}

// copyInto starts a job that must not end.
func (d *driver) copyInto(t *testing.T, output, input string) {
	d.start(call{Do: "process", Key: output, Streams: []string{input}, Into: output}, func(end report) { t.Errorf("the job ended: %+v", end) })
}

func TestEachLanguageKeepsItsStartAcrossAnOutage(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	log, late := goClient(t, cluster), time.Now().Add(time.Minute)
	save := func(records ...client.Record) { localtest.Get(log.Append(t.Context(), records...))(t) }
	save(client.Record{Stream: "s", Value: []byte("before")})
	var fromEnd, fromTime, ofTopic []*tail
	var begun atomic.Int64
	for _, language := range languages {
		door := gateway(t, cluster.Node(1), func(response *http.Response) error {
			if response.Request.URL.Query().Has("stream") {
				begun.Add(1)
			}
			return nil
		})
		d := startDriver(t, language, settings{URLs: door.URL})
		fromEnd = append(fromEnd, d.follow(t, call{Streams: []string{"s"}, Latest: true}))
		fromTime = append(fromTime, d.follow(t, call{Streams: []string{"s"}, Since: late.UnixMilli()}))
		ofTopic = append(ofTopic, d.follow(t, call{Topics: []string{"t"}}))
	}
	eventually(t, "the follows have begun", func() bool { return begun.Load() >= 2*int64(len(languages)) })
	time.Sleep(500 * time.Millisecond) // For the gateways to pass on the first event, which says where each began.
	cluster.Node(1).Kill()
	save(client.Record{Stream: "s", Value: []byte("missed")}, client.Record{Stream: "s", Value: []byte("late"), Time: late})
	must(t, cluster.Node(1).Start())
	for i := range languages {
		fromEnd[i].await(t, "missed", "late")
		fromTime[i].await(t, "late")
	}
	save(client.Record{Topic: "t", Value: []byte("first")})
	for _, f := range ofTopic {
		f.await(t, "first")
	}
}

func TestEachLanguageOutlastsItsToken(t *testing.T) {
	key := jose.JSONWebKey{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), KeyID: "only"}
	issuer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key.Public()}}) // A node would ask again.
	}))
	t.Cleanup(issuer.Close)
	node := localtest.Start(t, local.Options{Replicas: 1, Secure: true, Configure: func(settings *config.Config) {
		settings.Security = &config.Security{Tokens: &config.Tokens{Issuer: "test", Audience: "log", JWKSURL: issuer.URL}}
	}}).Node(1)
	inEachLanguage(t, func(t *testing.T, language string) {
		file := filepath.Join(t.TempDir(), "token")
		issue := func(lasting time.Duration) time.Time {
			expiry := jwt.NewNumericDate(time.Now().Add(lasting))
			signer := localtest.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil))(t)
			claims := jwt.Claims{Issuer: "test", Audience: jwt.Audience{"log"}, Subject: security.Admin, Expiry: expiry}
			must(t, os.WriteFile(file+".new", []byte(localtest.Get(jwt.Signed(signer).Claims(claims).Serialize())(t)), 0o600))
			must(t, os.Rename(file+".new", file))
			return expiry.Time()
		}
		authority := filepath.Join(filepath.Dir(node.ConfigPath), security.AuthorityFile)
		d := startDriver(t, language, settings{URLs: "https://" + node.Config.HTTP, CA: authority, Token: file})
		d.expect(t, "refused unauthenticated", call{Do: "append", Records: one(language, "with no token to be had")})
		issue(time.Hour)
		d.expect(t, "saved", call{Do: "append", Records: one(language, "before")})
		issue(-time.Hour) // Before the job starts, or its next read could meet this token, and rightly end it.
		d.expect(t, "refused unauthenticated", call{Do: "append", Records: one(language, "too late")})

		expiry, output := issue(4*time.Second), language+" copies"
		inputs, copies := d.follow(t, call{Streams: []string{language}}), d.follow(t, call{Streams: []string{output}})
		d.copyInto(t, output, language)
		time.Sleep(time.Second) // So that the follows and the job's idle read have this token.
		issue(time.Hour)
		time.Sleep(time.Until(expiry) + 500*time.Millisecond)
		d.expect(t, "saved", call{Do: "append", Records: one(language, "after")})
		inputs.await(t, "before", "after")
		copies.await(t, "before", "after")
	})
}

func TestEachLanguagesCloseRaisesAProducersEarlierFailure(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	inEachLanguage(t, func(t *testing.T, language string) {
		first := make(chan report, 2)
		// Other appends give the failure time to come. The driver reports a count only if close returns.
		startDriver(t, language, settings{URLs: urlOf(cluster.Node(1))}).start(call{Do: "close", Records: one("", "x"), Times: 50}, func(next report) { first <- next })
		if got := <-first; got.Reason != "invalid" {
			t.Errorf("close hid the failure: %+v", got)
		}
	})
}

// Three that shared a link of 2 MB a second all ran out of time, on every try.
func TestEachLanguagesProducerSendsOneAppendAtATimeOverASlowLink(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	inEachLanguage(t, func(t *testing.T, language string) {
		var answered atomic.Int64
		door := gateway(t, cluster.Node(1), func(response *http.Response) error {
			if response.Request.URL.Path != "/v1/append" || response.StatusCode != http.StatusOK {
				return nil
			}
			body, err := io.ReadAll(response.Body)
			if response.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("repeat")) {
				return err
			}
			own := answered.Add(1)
			select {
			case <-response.Request.Context().Done():
			case <-time.After(600 * time.Millisecond):
				if answered.Load() != own && response.Request.Context().Err() == nil {
					t.Error("an append was saved before the one ahead of it was answered")
				}
			}
			return err
		})
		records := call{Do: "produce", Records: one(language, strings.Repeat("x", 100_000)), Times: 100}
		startDriver(t, language, settings{URLs: door.URL}).expect(t, "saved", records)
	})
}

func TestEachLanguagesCloseSavesWhatIsQueuedAndEndsTheRest(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	inEachLanguage(t, func(t *testing.T, language string) {
		d := startDriver(t, language, settings{URLs: urlOf(cluster.Node(1))})
		d.expect(t, "saved", call{Do: "append", Records: one(language, "x")})
		var given, closed atomic.Int64
		hear := func(next report) {
			if next.Entry != nil {
				given.Add(1)
			} else if next.Reason == "closed" {
				closed.Add(1)
			}
		}
		d.start(call{Do: "process", Key: language, Streams: []string{language}, Into: language + " copies"}, hear)
		d.start(call{Do: "follow", Streams: []string{language + " copies"}}, hear)
		eventually(t, "the job and the follow are under way", func() bool { return given.Load() == 1 })

		queued := language + " queued"
		d.expect(t, "saved", call{Do: "close", Records: slices.Repeat(one(queued, strings.Repeat("x", 100<<10)), 100)})
		if saved := readAll(t, goClient(t, cluster), client.Query{Streams: []string{queued}, Linearizable: true}); len(saved) != 100 {
			t.Errorf("of 100 records that were queued, %d are saved", len(saved))
		}
		eventually(t, "both have ended as closed", func() bool { return closed.Load() == 2 })
	})
}

func TestEachLanguagesJobTakesLargeEntriesAFewAtATime(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	log := goClient(t, cluster)
	for range 20 {
		localtest.Get(log.Append(t.Context(), client.Record{Stream: "large", Value: bytes.Repeat([]byte("x"), 500<<10)}))(t)
	}
	inEachLanguage(t, func(t *testing.T, language string) {
		door := gateway(t, cluster.Node(1), func(response *http.Response) error {
			body, err := io.ReadAll(response.Body)
			if response.Body.Close(); len(body) > 5<<20 {
				t.Errorf("the job took %d bytes at once", len(body))
			}
			response.Body = io.NopCloser(bytes.NewReader(body))
			return err
		})
		d := startDriver(t, language, settings{URLs: door.URL})
		d.copyInto(t, language, "large")
		eventually(t, "the job has copied all", func() bool { return d.expect(t, "saved", call{Do: "end", Streams: []string{language}}).Offset == 20 })
	})
}

// Each of these would otherwise drop a condition, a filter or a job's output in silence.
func TestTypeScriptRefusesWhatItsTypesForbid(t *testing.T) {
	node := localtest.Start(t, local.Options{Replicas: 1}).Node(1)
	script := program(t, "typescript", "--input-type=module", "--eval", `
		import { rejects } from "node:assert";
		import { Client } from "tideline";
		const log = new Client(process.argv[1]), record = { stream: "s" };
		const briefly = () => ({ streams: ["s"], signal: AbortSignal.timeout(60_000) });
		await log.append(record);
		await rejects(log.append(record, { ifNextOffsets: log.nextOffsets("s") }), TypeError);
		await rejects(log.append(record, { ifNextOffsets: 0 }), TypeError);
		await rejects(log.append(record, 0), TypeError);
		await rejects(log.append({ stream: "\ud800" }), TypeError);
		await rejects(log.nextOffsets(["s", "t"]), TypeError);
		await rejects(async () => log.read(7).next(), TypeError);
		await rejects(log.process("lone", briefly(), () => record), TypeError);
		await rejects(log.process("lazy", briefly(), async function* () { yield record; }), TypeError);
		await rejects(log.process("misspelt", briefly(), () => [], { maxEntires: 1 }), TypeError);
	`, urlOf(node))
	script.Dir = installed + "/node"
	must(t, script.Run())
}

// A balancer with no node behind it takes a connection and drops it, which says nothing about a certificate.
func TestEachLanguageTakesADroppedHandshakeForAnOutage(t *testing.T) {
	balancer := localtest.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { balancer.Close() })
	go func() {
		for connection, err := balancer.Accept(); err == nil; connection, err = balancer.Accept() {
			_, _ = connection.Read(make([]byte, 1<<16)) // Whether or not the greeting comes, it hangs up.
			connection.Close()
		}
	}()
	inEachLanguage(t, func(t *testing.T, language string) {
		d := startDriver(t, language, settings{URLs: "https://" + balancer.Addr().String(), Seconds: 2})
		d.expect(t, "refused unavailable", call{Do: "append", Records: one(language, "x")})
	})
}

func TestEachLanguagesJobReportsWhatWasRemovedBeforeItCame(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	inEachLanguage(t, func(t *testing.T, language string) {
		d, log := startDriver(t, language, settings{URLs: urlOf(cluster.Node(1))}), goClient(t, cluster)
		d.expect(t, "saved", call{Do: "append", Records: slices.Concat(one(language, "old"), one(language, "new"))})
		// The job makes its cursor, and ends at its first output, whose stream has too long a name.
		job := call{Do: "process", Key: language, Streams: []string{language}, Into: strings.Repeat("x", 2000)}
		d.expect(t, "refused invalid", job)
		localtest.Get(log.Trim(t.Context(), language, 1))(t)
		d.expect(t, "refused gone", job)
		job.Skip = true
		if got := d.expect(t, "refused invalid", job); len(got.removals) != 1 {
			t.Errorf("a job that passed over a removed entry was told %+v", got.removals)
		}
	})
}

// To a client, a restored log is another cluster at the same address.
func TestEachLanguageKeepsToOneHistory(t *testing.T) {
	first, second := localtest.Start(t, local.Options{Replicas: 1}), localtest.Start(t, local.Options{Replicas: 1})
	inEachLanguage(t, func(t *testing.T, language string) {
		var isRestored atomic.Bool
		doors := map[bool]*httptest.Server{}
		for restored, cluster := range map[bool]*local.Cluster{false: first, true: second} {
			doors[restored] = gateway(t, cluster.Node(1), func(*http.Response) error { return nil })
		}
		address := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			doors[isRestored.Load()].Config.Handler.ServeHTTP(response, request)
		}))
		t.Cleanup(address.Close)
		d := startDriver(t, language, settings{URLs: address.URL})
		d.expect(t, "saved", call{Do: "append", Records: one(language, "x")})
		isRestored.Store(true)
		d.expect(t, "refused wrong_cluster", call{Do: "append", Records: one(language, "x")})
		d.expect(t, "refused wrong_cluster", call{Do: "read", Streams: []string{language}})
	})
}

func TestEachLanguagesReadFromTheOldestStopsIfARemovalOvertakesIt(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	inEachLanguage(t, func(t *testing.T, language string) {
		log := goClient(t, cluster)
		var isArmed atomic.Bool
		door := gateway(t, cluster.Node(1), func(response *http.Response) error {
			if response.Request.URL.Path != "/v1/follow" || !isArmed.Swap(false) {
				return nil
			}
			defer response.Body.Close()
			beginning, _ := io.ReadAll(io.LimitReader(response.Body, 10_000)) // A shorter one does as well.
			response.Body = io.NopCloser(bytes.NewReader(beginning))
			_, err := log.Trim(t.Context(), language, 150)
			return err
		})
		d, read := startDriver(t, language, settings{URLs: door.URL}), call{Do: "read", Streams: []string{language}}
		d.expect(t, "saved", call{Do: "produce", Records: one(language, strings.Repeat("x", 600)), Times: 200})
		localtest.Get(log.Trim(t.Context(), language, 5))(t)
		isArmed.Store(true)
		if got := d.expect(t, "refused gone", read).entries; len(got) == 0 || got[0].Offset != 5 {
			t.Errorf("it should have begun at offset 5, and gave %d entries", len(got))
		}
		if got := d.expect(t, "saved", read).entries; len(got) != 50 {
			t.Errorf("a new read got %d of the 50 that are left", len(got))
		}
	})
}
