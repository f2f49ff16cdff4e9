package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// shell runs the commands that talk to a cluster, as a user's script would.
type shell struct {
	t    *testing.T
	addr string
}

func shellFor(t *testing.T, cluster *local.Cluster) shell {
	return shell{t, strings.Join(cluster.Addrs(), ",")}
}

func (s shell) command(line string) *exec.Cmd {
	arguments := append(strings.Fields(line), "--addr", s.addr)
	if !strings.Contains(line, "--timeout") {
		arguments = append(arguments, "--timeout", localtest.Patience.String())
	}
	return exec.CommandContext(s.t.Context(), localtest.Binary(s.t), arguments...)
}

func (s shell) run(input, line string) (output, complaint string, code exitCode) {
	var stdout, stderr bytes.Buffer
	command := s.command(line)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &stdout, &stderr
	command.Run()
	return stdout.String(), stderr.String(), exitCode(command.ProcessState.ExitCode())
}

func (s shell) prints(input, line, want string) {
	s.t.Helper()
	s.ends(input, line, want, 0, "")
}

func (s shell) ends(input, line, wantOutput string, wantCode exitCode, wantComplaint string) {
	s.t.Helper()
	output, complaint, code := s.run(input, line)
	if output != wantOutput || code != wantCode || !strings.Contains(complaint, wantComplaint) {
		s.t.Errorf("%s: exit %d, printed %.200q and %q; wanted exit %d, %.200q and %q",
			line, code, output, complaint, wantCode, wantOutput, wantComplaint)
	}
}

func (s shell) decode(line string, into any) {
	s.t.Helper()
	output, complaint, code := s.run("", line)
	if err := json.Unmarshal([]byte(output), into); err != nil || code != 0 {
		s.t.Fatalf("%s: exit %d, printed %q and %q: %v", line, code, output, complaint, err)
	}
}

// roles gives the leader, and the role of each member.
func (s shell) roles() (int, map[int]string) {
	s.t.Helper()
	var status struct {
		Leader int
		Nodes  []struct {
			ID   int
			Role string
		}
	}
	s.decode("status --json", &status)
	roles := map[int]string{}
	for _, node := range status.Nodes {
		roles[node.ID] = node.Role
	}
	return status.Leader, roles
}

func TestAppendAndRead(t *testing.T) {
	sh := shellFor(t, localtest.Start(t, local.Options{Replicas: 3}))
	sh.prints("", "read", "")
	sh.prints("", "append --stream a", "")
	sh.prints("one\n\nthree", "append --stream a", "0\n1\n2\n")
	sh.prints("\xff\x00\r\r\n", "append --stream b", "3\n")
	sh.prints("", "read --linearizable", "one\n\nthree\n\xff\x00\r\n")
	sh.prints("", "read --linearizable --stream a --from 2 --node 2", "three\n")
	sh.prints("", "read --from 4", "")

	var entry map[string]any
	sh.decode("read --linearizable --stream b --json", &entry)
	entry["time"] = entry["time"] != nil
	const want = "map[headers:[] index:3 key:<nil> offset:0 stream:b time:true value:<nil> value_base64:/wAN]"
	if got := fmt.Sprint(entry); got != want {
		t.Errorf("the binary entry is %s", got)
	}

	// Numbered lines are saved once however often they are sent, and unnumbered ones go on from the last.
	sh.prints("x\ny\n", "append --stream c --client-id job --seq 1", "4\n5\n")
	sh.ends("x\ny\nz\n", "append --stream c --client-id job --seq 1", "4\n5\n6\n", 0, "repeat: 2 of 3 lines")
	sh.ends("other\n", "append --stream c --client-id job --seq 1", "", exitRefused, "with other contents")
	sh.prints("w\n", "append --stream c --client-id job", "7\n")
	sh.ends("v\nu\n", "append --stream c --client-id job --seq 9", "", exitRefused, "use --seq 5")
	sh.prints("", "read --linearizable --stream c", "x\ny\nz\nw\n")

	largest := strings.Repeat("x", wire.MaxEntryBytes)
	sh.ends(largest+"\n"+largest+"x\nnever\n", "append --stream d", "8\n", exitRefused, "line 2: refused: too large")
	sh.prints("", "read --linearizable --stream d", largest+"\n")
	sh.ends("", "read --from 10", "", exitRefused, "the log has 9 entries")
	sh.ends("", "read --node 9 --timeout 3s", "", exitRefused, "no replica 9")
}

func TestAppendTakesInputAsPeopleSendIt(t *testing.T) {
	sh := shellFor(t, localtest.Start(t, local.Options{Replicas: 1}))
	sh.prints("\ufeffa\r\n\r\n", "append --stream s", "0\n1\n")
	sh.prints("\xff\xfeb\x00\r\x00\n\x00", "append --stream s", "2\n")
	sh.ends("{}\r\n\r\n1\n{\n2\n", "append --stream s --ndjson", "3\n4\n", exitRefused, "line 4: refused: each line of NDJSON")
	sh.prints("\ufeffc\r\n", "append --stream s --raw", "5\n")
	sh.prints("", "read --linearizable --stream s", "a\n\nb\n{}\n1\n\ufeffc\r\n\n")

	sh.ends("x\ny\n", "append --stream s --if-next-offset 5", "", exitRefused, "is 6, not 5")
	sh.prints("x\ny\n", "append --stream s --if-next-offset 6", "6\n7\n")

	sh.prints("v\n", "append --topic t --key k --header a=b=c", "8\n")
	var entry struct {
		Key     string
		Headers []struct{ Name, Value string }
	}
	if sh.decode("read --topic t --partition 0 --json", &entry); fmt.Sprint(entry) != "{k [{a b=c}]}" {
		t.Errorf("the entry is %v", entry)
	}
	sh.ends("", "read --topic none", "", exitRefused, `no topic "none"`)
	sh.ends("v\n", "append --topic t --partition 1", "", exitRefused, "no partition 1")
	sh.ends("", "read --node 4294967297", "", exitRefused, "no node can have")

	const numbered = "append --stream n --if-next-offset 0 --client-id job --seq 1"
	sh.prints("x\ny\n", numbered, "9\n10\n")
	sh.ends("x\ny\n", numbered, "9\n10\n", 0, "repeat: 2 of 2 lines")
}

func TestReadingAPartAndListing(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 1}), t.Context()
	sh, kafka := shellFor(t, cluster), localtest.Get(kgo.NewClient(kgo.SeedBrokers(cluster.Node(1).Config.Kafka)))(t)
	defer kafka.Close()
	localtest.Get(kadm.NewClient(kafka).CreateTopic(ctx, 12, -1, nil, "t"))(t)
	for i, value := range []string{"a", "b", "c", "d", "e"} {
		record := &kgo.Record{Topic: "t", Key: []byte(value), Value: []byte(value), Timestamp: time.Unix(int64(i+1), 0)}
		localtest.Must(t, kafka.ProduceSync(ctx, record).FirstErr())
	}
	sh.prints("f\ng\n", "append --topic t --key HF-17", "5\n6\n")
	sh.prints("x\ny\n", "append --stream s", "7\n8\n")
	for line, want := range map[string]string{
		"--topic t --last 4": "defg", "--topic t --last 99": "abcdefg", "--last 3": "gxy", "--last 0": "",
		"--stream s --last 1": "y", "--stream s --topic t --last 3 --count 2 --follow": "gx", "--stream s --offset 1": "y",
		"--topic t --since 1970-01-01T00:00:03Z --count 2": "cd", "--topic t --since 1h": "fg",
	} {
		if got, complaint, code := sh.run("", "read "+line); strings.ReplaceAll(got, "\n", "") != want || code != 0 || complaint != "" {
			t.Errorf("read %s: exit %d, printed %q and %q; wanted %q", line, code, got, complaint, want)
		}
	}
	sh.ends("", "read --stream s --stream typo", "x\ny\n", 0, `ever been appended to stream "typo"`)
	sh.ends("", "read --stream t", "", exitRefused, "topic of 12 partitions")

	var offsets kadm.Offsets
	offsets.AddOffset("s", 0, 1, -1)
	localtest.Must(t, kadm.NewClient(kafka).CommitAllOffsets(ctx, "g", offsets))
	sh.prints("", "groups g --json", `{"name":"g","offsets":[{"topic":"s","partition":0,"offset":1,"lag":1}]}`+"\n")
	sh.prints("", "topics", "TOPIC  PARTITIONS  ENTRIES  SETTINGS\ns      1           2        \nt      12          7        \n")
	sh.prints("", "streams s --json", `{"name":"s","next_offset":2}`+"\n")
	for _, noun := range []string{"streams", "topics", "groups"} {
		sh.ends("", noun+" typo", "", exitRefused, `"typo"`)
	}

	log := localtest.Get(client.New(client.Config{Addrs: cluster.Addrs()}))(t)
	defer log.Close()
	records := make([]client.Record, 2*wire.SampledStreams)
	for i := range records {
		records[i].Stream = fmt.Sprint("many-", i)
	}
	localtest.Get(log.Append(ctx, records...))(t)
	t.Setenv("TIDELINE_ADDR", sh.addr)
	listed := localtest.Get(exec.CommandContext(ctx, localtest.Binary(t), "streams").Output())(t)
	if got := bytes.Count(listed, []byte("many-")); got != len(records) {
		t.Errorf("%d of %d streams were listed", got, len(records))
	}
}

func TestBadUsageOfClientCommands(t *testing.T) {
	sh := shell{t, "127.0.0.1:1"}
	for line, complaint := range map[string]string{
		"append":                    "--stream",
		"append --stream s --seq 1": "--seq needs --client-id",
		"append --stream s --client-id a --seq 0": "start at 1",
		"append --stream s --client-id ~1":        "only the log",
		"append --stream s --timeout 0s":          "--timeout",
		"append --stream a --stream b":            "takes one value",
		"append --stream a --topic b":             "either a stream, or a topic",
		"append --stream a --partition 1":         "either a stream, or a topic",
		"append --stream a --header h":            "name=value",
		"append --topic t --if-next-offset 0":     "needs --partition",
		"read --partition 0":                      "either a stream, or a topic",
		"read --topic a/b":                        "cannot be a topic",
		"read --last 1 --from 1":                  "none of the others",
		"read --since 01/02/2027":                 "with its zone",
		"read --node 0":                           "--node",
		"read --addr nowhere":                     "host:port",
		"member add":                              "--config is required",
		"member remove two":                       "a number from 1",
	} {
		sh.ends("", line, "", exitUsage, complaint)
	}
	sh.ends("x\n", "append --stream s --timeout 200ms", "", exitRefused, "no replica has answered")
	sh.ends("", "status --timeout 200ms", "", exitFailed, "no replica has answered")
}

func TestAppendWithoutAMajority(t *testing.T) {
	cluster := localtest.Start(t, local.Options{})
	sh := shellFor(t, cluster)
	sh.prints("first\n", "append --stream s", "0\n")
	leader, _ := sh.roles()
	for step := range 3 {
		cluster.Nodes()[(leader+step)%5].Kill()
	}
	const line = "append --stream s --client-id job --seq 1"
	output, complaint, code := sh.run("second\n", line+" --timeout 2s")
	if output != "" || (code != exitRefused && code != exitUnknown) || !strings.Contains(complaint, "tideline status") {
		t.Errorf("exit %d, printed %q and %q", code, output, complaint)
	}
	if _, roles := sh.roles(); len(roles) != 5 || roles[leader%5+1] != unreachable {
		t.Errorf("the roles are %v", roles)
	}
	if err := cluster.Start(); err != nil {
		t.Fatal(err)
	}
	sh.prints("second\n", line, "1\n")
	sh.prints("", "read --linearizable", "first\nsecond\n")
}

func TestHandoverAndMembership(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	sh := shellFor(t, cluster)
	sh.prints("kept\n", "append --stream s", "0\n")
	leader, _ := sh.roles()
	next := leader%3 + 1
	localtest.HandOver(t, cluster, cluster.Node(wire.NodeID(next)), func(to *local.Node) bool {
		output, complaint, code := sh.run("", fmt.Sprintf("handover --to %d", to.ID()))
		hasWorked := code == 0 && output == fmt.Sprintf("replica %d leads\n", to.ID())
		if !hasWorked && code != exitRefused && code != exitUnknown {
			t.Fatalf("the handover ended with %d: %s%s", code, output, complaint)
		}
		return hasWorked
	})
	sh.ends("", "handover --to 9", "", exitRefused, "refused")

	join := func(line string) {
		node, err := cluster.AddNode()
		if err == nil {
			err = node.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		sh.prints("", line+" --config "+node.ConfigPath, fmt.Sprintf("replica %d votes\n", node.ID()))
	}
	join("member add")
	join(fmt.Sprint("member replace ", next))
	sh.prints("", fmt.Sprint("member remove ", leader), fmt.Sprintf("replica %d is not a member now\n", leader))
	sh.prints("more\n", "append --stream s", "1\n")
	if _, roles := sh.roles(); len(roles) != 3 || roles[next] != "" || roles[leader] != "" {
		t.Errorf("after replacing %d and removing %d, the roles are %v", next, leader, roles)
	}
	sh.prints("", "read --linearizable --node 5", "kept\nmore\n")
}

func TestFollowPrintsAtOnceAndEndsCleanly(t *testing.T) {
	sh := shellFor(t, localtest.Start(t, local.Options{Replicas: 3}))
	follow := sh.command("read --follow")
	output, _ := follow.StdoutPipe()
	if err := follow.Start(); err != nil {
		t.Fatal(err)
	}
	for index, want := range []string{"one", "two"} {
		sh.prints(want, "append --stream s", fmt.Sprintln(index))
		var got string
		if _, err := fmt.Fscanln(output, &got); got != want {
			t.Fatalf("wanted %q, and got %q, %v", want, got, err)
		}
	}
	follow.Process.Signal(os.Interrupt)
	if err := follow.Wait(); err != nil {
		t.Errorf("after Ctrl-C: %v", err)
	}
}
