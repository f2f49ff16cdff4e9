package bench_test

import (
	"bufio"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// These tests run the real program. They ask that the audit passes and had something to check, and never for speed.

func command(t *testing.T, workload string, flags ...string) (run *exec.Cmd, dir string) {
	dir = t.TempDir()
	return exec.Command(localtest.Binary(t), append([]string{"bench", workload, "--dir", dir}, flags...)...), dir
}

func passes(t *testing.T, workload string, flags ...string) (result report.Report) {
	t.Helper()
	out := filepath.Join(t.TempDir(), "out")
	run, dir := command(t, workload, append(flags, "--json", out+".json", "--html", out+".html")...)
	output, err := run.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(out + ".json")
	if err := json.Unmarshal(text, &result); err != nil {
		t.Fatal(err)
	}
	copies := 5
	if at := slices.Index(flags, "--relays"); at >= 0 {
		relays, _ := strconv.Atoi(flags[at+1])
		copies += relays
	}
	if slices.Contains(flags, "--kafka") {
		copies = 1 // That protocol cannot name a replica.
	}
	if a := result.Audit; !result.AuditOK || a.Copies != copies || a.Saved == 0 || a.Deliveries == 0 || a.Linearizable == 0 {
		t.Fatalf("the audit did not pass, or had nothing to check: %+v", a)
	}
	if page, _ := os.ReadFile(out + ".html"); !strings.Contains(string(page), "<path") {
		t.Error("the page has no chart")
	}
	for _, f := range result.Faults {
		if len(f.Replicas) == 0 {
			t.Errorf("the fault %s did not happen: %s", f.Do, f.Failure)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the run left %v behind", left)
	}
	return result
}

func TestSmoke(t *testing.T) { passes(t, "../../../workloads/smoke.toml") }

func TestAnArchiveElsewhereIsUsedAndTheLogsWritesAreTimed(t *testing.T) {
	archive := t.TempDir()
	run, dir := command(t, "../../../workloads/smoke.toml", "--archive-dir", archive, "--keep")
	output, err := run.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "writes of the log") {
		t.Fatalf("%v: %s", err, output)
	}
	configs, _ := filepath.Glob(filepath.Join(dir, "*", "node-1.toml"))
	if len(configs) != 1 {
		t.Fatalf("the run kept %v", configs)
	}
	if text, _ := os.ReadFile(configs[0]); !strings.Contains(string(text), archive) {
		t.Errorf("the replica's archive is not in %s:\n%s", archive, text)
	}
}

func TestGroupsLargeEnoughForPollers(t *testing.T) { passes(t, "testdata/crowd.toml") }

func TestEveryFault(t *testing.T) { passes(t, "testdata/every-fault.toml") }

// This asks that appends were slow, which no busy machine can spoil. Each crosses the delay at least three times: to
// other voters, back from them, and to the client.
func TestEveryWayOfBeingSlow(t *testing.T) {
	result := passes(t, "testdata/slow-machines.toml", "--relays", "2")
	const delay, tenthsIntoTheFault = 30, 15
	if p50 := result.Timeline.Appends[tenthsIntoTheFault].P50; !(p50 >= 3*delay) {
		t.Errorf("with every voter's network delayed by %d ms, the median append took %v", delay, p50)
	}
}

func TestEveryFaultWithTLS(t *testing.T) {
	if !passes(t, "testdata/every-fault.toml", "--tls").TLS {
		t.Error("the report does not say that there was TLS")
	}
}

// This is a lower bound, which no slow machine can break: no append is saved before a delayed sync has ended.
func TestDelayedSyncsHoldUpEveryAppend(t *testing.T) {
	const syncMS = 20
	result := passes(t, "testdata/one-writer.toml", "--sync-ms", "20")
	if result.SyncMS != syncMS || result.AppendP99 < syncMS {
		t.Errorf("with syncs of %d ms, the append p99 is %v ms", result.SyncMS, result.AppendP99)
	}
}

func TestTheKafkaProtocolWithTLS(t *testing.T) {
	passes(t, "testdata/every-client.toml", "--kafka", "--tls")
}

// The second run shares the log with the first one's entries, under the same seed.
func TestEveryKindOfClientOnAGivenCluster(t *testing.T) {
	addrs := strings.Join(localtest.Start(t, local.Options{}).Addrs(), ",")
	first := passes(t, "testdata/every-client.toml", "--addr", addrs, "--seed", "7")
	second := passes(t, "testdata/every-client.toml", "--addr", addrs, "--seed", "7")
	if a, b := first.Groups[0].Count, second.Groups[0].Count; a != b || a == 0 {
		t.Errorf("one seed made %d entries due, and then %d", a, b)
	}
	if runtime.GOOS == "linux" && !slices.ContainsFunc(first.Replicas, func(r report.Replica) bool { return r.Cost != nil }) {
		t.Error("no replica's cost was found in its metrics")
	}
}

func TestEveryKindOfClientThroughTheKafkaProtocol(t *testing.T) {
	if reads := passes(t, "testdata/every-client.toml", "--kafka").Linearizable; reads.Count == 0 || reads.Never > 0 {
		t.Errorf("of %d linearizable reads, %d never ended", reads.Count, reads.Never)
	}
	text, _ := os.ReadFile("testdata/every-client.toml")
	calm, _, _ := strings.Cut(string(text), "[[faults]]")
	path := filepath.Join(t.TempDir(), "calm.toml")
	if err := os.WriteFile(path, []byte(calm), 0o644); err != nil {
		t.Fatal(err)
	}
	passes(t, path, "--kafka", "--addr", localtest.Start(t, local.Options{}).Nodes()[0].Config.Kafka)
}

func TestARunInThreeParts(t *testing.T) {
	cluster := localtest.Start(t, local.Options{})
	text, _ := os.ReadFile("testdata/every-client.toml")
	path := filepath.Join(t.TempDir(), "by-hand.toml")
	if err := os.WriteFile(path, []byte(strings.NewReplacer(`"handover"`, `"pause"`, `"follower"`, `"all"`).
		Replace(string(text))), 0o644); err != nil {
		t.Fatal(err)
	}
	for _, door := range [][]string{
		{"testdata/every-client.toml", "--addr", strings.Join(cluster.Addrs(), ",")},
		{path, "--addr", strings.Join(cluster.Addrs(), ","), "--faults-by-hand"},
	} {
		flags := append(door[1:], "--meet", freeAddress(t), "--part")
		var others sync.WaitGroup
		for _, part := range []string{"2/3", "3/3"} {
			run, _ := command(t, door[0], slices.Concat(flags, []string{part})...)
			others.Go(func() {
				if output, err := run.CombinedOutput(); err != nil {
					t.Errorf("part %s: %v\n%s", part, err, output)
				}
			})
		}
		result := passes(t, door[0], append(flags, "1/3")...)
		others.Wait()
		if due := result.Groups[0].Count; due < 6000 || due > 7500 || len(result.Generator.Parts) != 3 {
			t.Errorf("%d entries were due, of about 6,750, in the parts %+v", due, result.Generator.Parts)
		}
	}
}

func TestPartsWithDifferentWorkloadsBothSayWhy(t *testing.T) {
	var parts sync.WaitGroup
	meet := freeAddress(t)
	for part, workload := range map[string]string{"1/2": "flood.toml", "2/2": "handover.toml"} {
		run, _ := command(t, "../../../workloads/"+workload, "--addr", "127.0.0.1:1", "--meet", meet, "--part", part)
		parts.Go(func() {
			if output, err := run.CombinedOutput(); err == nil || !strings.Contains(string(output), "another workload") {
				t.Errorf("part %s: %v\n%s", part, err, output)
			}
		})
	}
	parts.Wait()
}

func freeAddress(t *testing.T) string {
	ports := localtest.Get(local.ReservePorts())(t)
	t.Cleanup(ports.Release)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(ports.First))
}

func TestFaultsAreRefusedOnAGivenCluster(t *testing.T) {
	run, _ := command(t, "../../../workloads/smoke.toml", "--addr", "127.0.0.1:1")
	if output, _ := run.CombinedOutput(); run.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "kill") {
		t.Errorf("exit code %d: %s", run.ProcessState.ExitCode(), output)
	}
}

func TestNothingIsLeftHoweverItEnds(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a process's children with it")
	}
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		run, dir := command(t, "testdata/every-client.toml")
		progress, _ := run.StderrPipe()
		if err := run.Start(); err != nil {
			t.Fatal(err)
		}
		for lines := bufio.NewScanner(progress); lines.Scan() && !strings.Contains(lines.Text(), "entries/s"); {
		}
		if running := processesThatName(dir); len(running) < 6 {
			t.Errorf("want the benchmark and five replicas to be running, and found %v", running)
		}
		_ = run.Process.Signal(signal)
		if run.Wait() == nil {
			t.Errorf("a run that was ended by %v succeeded", signal)
		}
		for deadline := time.Now().Add(localtest.Patience); ; time.Sleep(50 * time.Millisecond) {
			files, _ := os.ReadDir(dir)
			processes := processesThatName(dir)
			if len(files)+len(processes) == 0 {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("after %v there are still files %v, and processes %v", signal, files, processes)
			}
		}
	}
}

func processesThatName(dir string) (found []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); strings.Contains(string(line), dir) {
			found = append(found, path)
		}
	}
	return found
}
