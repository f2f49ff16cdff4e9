// Promises records what clients send to a Tideline cluster and get back while its nodes fail, and holds that record to the
// promises in promises.md. See README.md.
package main

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

var options struct {
	seed               uint64
	jobs, repeat       int
	load               float64
	allow, out         string
	verbose, lyingDisk bool
	keep               bool

	// For clusters that run elsewhere.
	addr, faults, hosts, host, data string
	duration, skew                  Time
	clusters, port, share, shares   int
	directIO                        bool
}

func main() {
	if len(os.Args) == 4 && os.Args[1] == "disk" {
		size, _ := strconv.Atoi(os.Args[3])
		serveDisk(os.Args[2], size)
		return
	}
	if len(os.Args) == 3 && strings.HasSuffix(os.Args[1], "memory") {
		pid, _ := strconv.Atoi(os.Args[2])
		serveMemory(pid, os.Args[1] == "connected-memory")
		return
	}
	flag.Uint64Var(&options.seed, "seed", 0, "decides the faults and the requests (default: random)")
	flag.IntVar(&options.jobs, "jobs", min(2, 1+runtime.NumCPU()/8), "rounds at a time; each wants 4 cores and 5 GB")
	flag.IntVar(&options.repeat, "repeat", 1, "play each round under so many seeds")
	flag.Float64Var(&options.load, "load", 1, "scales the clients' rates; try 0.3 on two cores")
	flag.StringVar(&options.allow, "allow", "", "narrowings that are not to count in the exit code, such as N1,N9")
	flag.StringVar(&options.out, "out", "bin/broken-promises", "where a broken round's logs and history are kept, or those of a recording or fleet")
	flag.BoolVar(&options.keep, "keep", false, "keep the logs of sound rounds too")
	flag.BoolVar(&options.verbose, "v", false, "print each fault")
	// Shows that the check can see a lost write. Off, since no log survives such disks. Use it after a change to the check.
	// See journal/reviews/audit-passes.md.
	flag.BoolVar(&options.lyingDisk, "lying-disks", false, "disks ignore flushes, so the round power must fail")
	flag.StringVar(&options.addr, "addr", "", "record: some replicas of a new cluster (default: the clusters of a fleet)")
	flag.DurationVar(&options.duration, "duration", time.Minute, "record: how long to append")
	flag.IntVar(&options.shares, "shares", 1, "record: how many machines record the fleet")
	flag.IntVar(&options.share, "share", 0, "record: which of them this is, from 0")
	flag.StringVar(&options.faults, "faults", "", "judge: a JSON list of the faults during a recording; see schedule.go")
	flag.DurationVar(&options.skew, "skew", 100*time.Millisecond, "judge: how far that list's clock may be from the recorder's")
	flag.StringVar(&options.hosts, "hosts", "hosts.txt", "fleet: the machines that hold replicas, in the same order everywhere")
	flag.IntVar(&options.clusters, "clusters", 200, "fleet: how many clusters there are in all")
	flag.IntVar(&options.port, "port", 7400, "fleet: the first of each machine's ports")
	flag.StringVar(&options.host, "host", "", "fleet: this machine, as the list of hosts has it")
	flag.StringVar(&options.data, "data", "", "fleet: where its replicas keep their data")
	flag.BoolVar(&options.directIO, "direct-io", true, "fleet: their direct_io")
	var names []string
	for args := os.Args[1:]; len(args) > 0; args = flag.Args() {
		if !strings.HasPrefix(args[0], "-") {
			names, args = append(names, args[0]), args[1:]
		}
		flag.CommandLine.Parse(args)
	}
	options.seed = cmp.Or(options.seed, 1+rand.Uint64N(1e6))
	known := append(slices.Clone(rounds), selfTest)
	named := func(name string) *round {
		if i := slices.IndexFunc(known, func(r *round) bool { return r.name == name }); i >= 0 {
			return known[i]
		}
		return nil
	}
	if len(names) == 2 && names[0] == "inside" {
		playInside(named(names[1]))
	} else if len(names) >= 2 && names[0] == "judge" {
		exitAfter(func() int { return judgeAll(names[1:]) })
	} else if len(names) == 1 && names[0] == "record" {
		exitAfter(func() int { must(recordAll()); return 0 })
	} else if len(names) == 2 && names[0] == "fleet" && (names[1] == "found" || names[1] == "serve") {
		exitAfter(func() int { must(runFleet(names[1])); return 0 })
	}
	var chosen []*round
	for _, name := range names {
		if name == "all" {
			chosen = append(chosen, rounds...)
		} else if name == "telling" {
			for _, name := range telling {
				chosen = append(chosen, named(name))
			}
		} else {
			chosen = append(chosen, named(name))
		}
	}
	if len(chosen) == 0 || slices.Contains(chosen, nil) {
		fmt.Println("usage: run all | telling | ROUND... | doctored | record | fleet found | fleet serve | judge HISTORY... [flags]")
		for _, r := range rounds {
			fmt.Printf("  %-11s %s\n", r.name, r.about)
		}
		flag.PrintDefaults()
		os.Exit(2)
	}
	os.Exit(playAll(chosen, slices.Contains(names, "all")))
}

func playAll(chosen []*round, isWhole bool) int {
	fmt.Printf("seed %d, %s\n", options.seed, os.Getenv("TIDELINE"))
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, syscall.SIGINT, syscall.SIGTERM)
	stop := make(chan struct{})
	go func() { <-interrupted; close(stop) }()
	var verdicts []*Verdict
	var mu sync.Mutex
	var playing sync.WaitGroup
	turns := make(chan bool, options.jobs)
	for i := range options.repeat {
		for _, r := range chosen {
			for range r.jobs() {
				turns <- true
			}
			playing.Go(func() {
				began := time.Now()
				v := play(r, options.seed+uint64(i), stop)
				mu.Lock()
				verdicts = append(verdicts, v)
				v.print(time.Since(began))
				mu.Unlock()
				for range r.jobs() {
					<-turns
				}
			})
		}
	}
	playing.Wait()
	return summarize(verdicts, isWhole)
}

// play runs a round in namespaces of its own. When it ends, so do all of its processes, mounts and links.
func play(r *round, seed uint64, stop chan struct{}) *Verdict {
	v := &Verdict{Round: r.name, Seed: seed, Unstaged: "it gave no verdict"}
	dir, err := os.MkdirTemp("", "tideline-check")
	must(err)
	defer os.RemoveAll(dir)
	self, _ := os.Executable()
	process := exec.Command("unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child", self, "inside", r.name,
		fmt.Sprint("-seed=", seed), fmt.Sprint("-load=", options.load), fmt.Sprint("-v=", options.verbose), fmt.Sprint("-lying-disks=", options.lyingDisk))
	process.Dir, process.Stdout, process.Stderr = dir, os.Stdout, os.Stderr
	must(process.Start())
	ended := make(chan error, 1)
	go func() { ended <- process.Wait() }()
	select {
	case <-ended:
	case <-stop:
		process.Process.Kill()
	case <-time.After(10 * time.Minute):
		process.Process.Kill()
	}
	if text, err := os.ReadFile(dir + "/logs/verdict.json"); err == nil {
		json.Unmarshal(text, v)
	}
	if len(v.Breaches) > 0 || v.Unstaged != "" || options.keep {
		kept := filepath.Join(options.out, fmt.Sprintf("%s-%d", r.name, seed))
		exec.Command("sh", "-c", `rm -rf "$2"; mkdir -p "$2" && mv "$1"/logs/* "$2"`, "", dir, kept).Run()
	}
	return v
}

// attempt gives the reason for which a step could not be staged.
func attempt(step func()) (why string, done bool) {
	defer func() {
		if r := recover(); r != nil {
			reason, expected := r.(unstaged)
			if why = string(reason); !expected {
				panic(r)
			}
		}
	}()
	step()
	return "", true
}

// newCluster has no nodes yet.
func newCluster(r *round) *cluster {
	salt := fnv.New64()
	salt.Write([]byte(r.name))
	h := &History{Round: r.name, Seed: options.seed, Fork: r.fork, Began: time.Now(), Steady: map[string]string{}, Faults: map[string]int{}}
	c := &cluster{History: h, plan: r, authority: "setup/ca.crt", rules: map[*string]bool{}, random: rand.New(&lockedSource{source: rand.NewPCG(options.seed, salt.Sum64())})}
	go func() {
		for last := h.now(); ; last = h.now() {
			if time.Sleep(20 * time.Millisecond); h.now()-last > 250*time.Millisecond {
				record(h, &h.Spans, &Span{Kind: "stall", From: last, To: h.now()})
				h.note("the recorder was stalled since %s", seconds(last))
			}
		}
	}()
	return c
}

func playInside(r *round) {
	if r.waits || r.light {
		options.load /= 10
	}
	c := newCluster(r)
	h := c.History
	v := &Verdict{Round: r.name, Seed: options.seed}
	why, ready := attempt(func() { c.setUp(); c.startLoad() })
	if ready {
		if r.collected {
			go collectForEver(c)
		}
		var played bool
		if why, played = attempt(func() { r.play(c) }); played && r.fork == "" && r.diskMB == 0 {
			why, played = attempt(func() { c.settle() })
		}
		if c.clients.conclude(); played && r.after != nil {
			why, _ = attempt(func() { r.after(c) })
		}
		c.signal(syscall.SIGKILL, c.everyone())
		h.mu.Lock() // For good: nothing more is recorded.
		h.Unfinished = why != ""
		v = judgeOf(h)
		if r == selfTest {
			if reason, _ := attempt(func() {
				v.Checks = nil
				why = map[bool]string{false: "the judge is wrong"}[doctor(h, slices.Concat(lies, topicLies, bankLies, storeLies))]
			}); reason != "" {
				why = reason
			}
		}
	}
	v.Unstaged = why
	if os.MkdirAll("logs", 0o755); len(v.Breaches) > 0 {
		h.save("logs/history")
	}
	text, _ := json.MarshalIndent(v, "", " ")
	os.WriteFile("logs/faults.txt", []byte(fmt.Sprintf("Time 0 is %s\n%s\n", h.Began.UTC().Format("15:04:05.000"), strings.Join(h.Notes, "\n"))), 0o644)
	os.WriteFile("logs/verdict.json", text, 0o644)
	os.Exit(0)
}

func (h *History) save(path string) {
	file, err := os.Create(path)
	must(err)
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	must(errors.Join(gob.NewEncoder(packed).Encode(h), packed.Close(), file.Close()))
}

func judgeAll(paths []string) int {
	var verdicts []*Verdict
	faults := readFaults(options.faults)
	for _, path := range paths {
		h := loadHistory(path)
		h.suffer(faults, options.skew)
		v := judgeOf(h)
		v.print(0)
		verdicts = append(verdicts, v)
	}
	return summarize(verdicts, false)
}

// exitAfter ends the program with a step's code, or with 2 if that could not be carried out.
func exitAfter(step func() int) {
	why, _ := attempt(func() { os.Exit(step()) })
	fmt.Fprintln(os.Stderr, why)
	os.Exit(2)
}

func loadHistory(path string) *History {
	file, err := os.Open(path)
	must(err)
	packed, err := gzip.NewReader(file)
	must(err)
	h := &History{Faults: map[string]int{}}
	must(gob.NewDecoder(packed).Decode(h))
	return h
}

func sum(counts map[string]int) (total int) {
	for _, n := range counts {
		total += n
	}
	return total
}

func (v *Verdict) print(took Time) {
	var pauses []string
	for _, kind := range slices.Sorted(maps.Keys(v.Pauses)) {
		pauses = append(pauses, fmt.Sprintf("%s %.1f", kind, v.Pauses[kind]))
	}
	fmt.Printf("%-10s seed %d, %3.0f s: %d saved, %d refused, %d unknown, %d reads, %d faults, %d leaders. Longest pauses: %s\n", v.Round, v.Seed,
		took.Seconds(), v.Counts["saved"], v.Counts["refused"], v.Counts["unknown"], v.Counts["reads"], sum(v.Faults), v.Counts["leaders"], strings.Join(pauses, ", "))
	for _, b := range v.Breaches {
		fmt.Printf("  BROKEN %s, %d times:\n    %s\n", strings.TrimSpace(b.Promise+" "+b.Narrowing), b.Count, strings.Join(b.Examples, "\n    "))
	}
	if v.Counts["rollbacks that were noticed"] > 0 {
		fmt.Println("  The rollback was noticed, so this was no check of P20 or P21.")
	}
	if v.Unstaged != "" {
		fmt.Printf("  NOT STAGED: %s\n", v.Unstaged)
	}
}

func list(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}
