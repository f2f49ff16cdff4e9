//go:build clients

package languages

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tideline/internal/tools/local"
)

// installed is where ./install puts the packages.
var installed, _ = filepath.Abs("../../.clients/tideline")

var languages = []string{"python", "asyncio", "typescript", "java"}

// program runs a file or a class with a language's installed package.
func program(t testing.TB, language string, words ...string) *exec.Cmd {
	words = append(map[string][]string{
		"python": {"python3"}, "asyncio": {"python3"}, "typescript": {"node"},
		"java": {"java", "-cp", installed + "/java:" + installed + "/java/*"},
	}[language], words...)
	command := exec.CommandContext(t.Context(), words[0], words[1:]...)
	command.Env, command.Stderr = append(os.Environ(), "PYTHONPATH="+installed+"/python"), os.Stderr
	command.SysProcAttr = local.ChildAttributes()
	return command
}

type settings struct {
	URLs     string `json:"urls"`
	User     string `json:"user,omitempty"`
	Password string `json:"password,omitempty"`
	Token    string `json:"token,omitempty"` // A file, which is read for each request.
	CA       string `json:"ca,omitempty"`
	Cert     string `json:"cert,omitempty"`
	Key      string `json:"key,omitempty"`
	Seconds  int    `json:"timeout,omitempty"`
}

type record struct {
	Stream  string   `json:"stream"`
	Key     []byte   `json:"key"`
	Value   []byte   `json:"value"`
	Time    int64    `json:"time,omitempty"`
	Headers []header `json:"headers,omitempty"`
}

type header struct {
	Name  string `json:"name"`
	Value []byte `json:"value"`
}

type entry struct {
	Index, Offset uint64
	record
}

type removal struct{ From, Until uint64 }

// call is one of append, produce, end, read, follow, process, and close, which first gives a producer its records. Every read is linearizable.
type call struct {
	ID      int               `json:"id"`
	Do      string            `json:"do"`
	Records []record          `json:"records,omitempty"`
	If      map[string]uint64 `json:"if,omitempty"`
	Key     string            `json:"key,omitempty"` // For idempotency, or a job's name.
	Streams []string          `json:"streams,omitempty"`
	Topics  []string          `json:"topics,omitempty"`
	Since   int64             `json:"since,omitempty"` // A time to start at.
	Latest  bool              `json:"latest,omitempty"`
	Prefix  string            `json:"prefix,omitempty"`
	From    *uint64           `json:"from,omitempty"`
	Skip    bool              `json:"skip,omitempty"`
	Into    string            `json:"into,omitempty"`  // Where a job copies each entry, with its index for a key.
	Times   int               `json:"times,omitempty"` // How often a producer sends its records, or a job each copy.
}

// report is a line from a driver. A call's last has an outcome.
type report struct {
	ID                      int
	Outcome, Reason, Detail string
	Index, Offset           uint64
	Took                    time.Duration
	Saved                   *int
	Entry                   *entry
	Removed                 *removal
}

// result is all that a call has reported.
type result struct {
	report
	saved    int
	entries  []entry
	removals []removal
}

type driver struct {
	language string
	process  *exec.Cmd
	mutex    sync.Mutex
	writing  sync.Mutex // A long write must not keep reports from being heard.
	calls    *json.Encoder
	open     []func(report) // By ID.
	ended    chan struct{}
}

func startDriver(t testing.TB, language string, settings settings) *driver {
	d := &driver{language: language, ended: make(chan struct{})}
	d.process = program(t, language, map[string][]string{
		"python": {installed + "/drivers/driver.py", "plain"}, "asyncio": {installed + "/drivers/driver.py", "asyncio"},
		"typescript": {installed + "/node/driver.js"}, "java": {"Driver"},
	}[language]...)
	input, err := d.process.StdinPipe()
	must(t, err)
	output, err := d.process.StdoutPipe()
	must(t, err)
	must(t, d.process.Start())
	t.Cleanup(func() {
		<-d.ended
		_ = d.process.Wait() // It has been killed.
	})
	d.calls = json.NewEncoder(input)
	must(t, d.calls.Encode(settings))
	go func() {
		defer close(d.ended)
		for reports := json.NewDecoder(output); ; {
			var next report
			if reports.Decode(&next) != nil {
				return
			}
			d.mutex.Lock()
			hear := d.open[next.ID]
			d.mutex.Unlock()
			hear(next)
		}
	}()
	return d
}

// start has hear called with each of a call's reports in turn.
func (d *driver) start(c call, hear func(report)) {
	d.mutex.Lock()
	c.ID, d.open = len(d.open), append(d.open, hear)
	d.mutex.Unlock()
	d.writing.Lock()
	defer d.writing.Unlock()
	_ = d.calls.Encode(c) // A driver that has died shows in ended.
}

func (d *driver) do(c call) result {
	var gathered result
	done := make(chan result, 1)
	d.start(c, func(next report) {
		switch {
		case next.Entry != nil:
			gathered.entries = append(gathered.entries, *next.Entry)
		case next.Removed != nil:
			gathered.removals = append(gathered.removals, *next.Removed)
		case next.Saved != nil:
			gathered.saved = *next.Saved
		default:
			gathered.report = next
			done <- gathered
		}
	})
	select {
	case whole := <-done:
		return whole
	case <-d.ended:
		return result{report: report{Outcome: "died"}}
	}
}

// expect requires an outcome, which a space and a reason may follow.
func (d *driver) expect(t testing.TB, want string, c call) result {
	t.Helper()
	got := d.do(c)
	if got.Outcome != want && got.Outcome+" "+got.Reason != want {
		t.Fatalf("%s in %s ended as %s %s, and not as %s: %s", c.Do, d.language, got.Outcome, got.Reason, want, got.Detail)
	}
	return got
}
