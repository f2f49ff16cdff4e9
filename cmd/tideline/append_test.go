package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// interrupt runs an append whose input comes in two parts, and does something once the first line is saved.
func (s shell) interrupt(line, first string, between func(), rest string) (complaint string, code exitCode) {
	var stderr bytes.Buffer
	command := s.command(line)
	input, output := localtest.Get(command.StdinPipe())(s.t), localtest.Get(command.StdoutPipe())(s.t)
	command.Stderr = &stderr
	localtest.Must(s.t, command.Start())
	io.WriteString(input, first)
	localtest.Get(bufio.NewReader(output).ReadString('\n'))(s.t)
	between()
	io.WriteString(input, rest) // It may have stopped reading.
	input.Close()
	io.Copy(io.Discard, output)
	command.Wait()
	return stderr.String(), exitCode(command.ProcessState.ExitCode())
}

func numberedLines(count int) (lines []string) {
	for number := range count {
		lines = append(lines, fmt.Sprintln("line", number+1))
	}
	return lines
}

var safeAdvice = regexp.MustCompile(`safe to send the input again from line (\d+) with (--client-id) "(.*)" (--seq \d+)`)

func TestTheRetryThatAppendCallsSafeSavesEachLineOnce(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	sh, lines := shellFor(t, cluster), numberedLines(500)
	sh.prints("earlier\n", "append --stream other --client-id job", "0\n")
	freeze := func() { localtest.Must(t, cluster.Node(1).Pause()) }
	complaint, _ := sh.interrupt("append --stream s --client-id job --timeout 3s", lines[0], freeze, strings.Join(lines[1:], ""))
	localtest.Must(t, cluster.Node(1).Resume())

	advice := safeAdvice.FindStringSubmatch(complaint)
	if advice == nil {
		t.Fatalf("there is no advice in %q", complaint)
	}
	from, _ := strconv.Atoi(advice[1])
	_, complaint, code := sh.run(strings.Join(lines[from-1:], ""), "append --stream s "+strings.Join(advice[2:], " "))
	if code != 0 {
		t.Errorf("the advice ended with %d: %s", code, complaint)
	}
	sh.prints("", "read --linearizable --stream s", strings.Join(lines, ""))
}

func TestAppendsAdviceCoversARefusedLineBeforeAnUnknownOne(t *testing.T) {
	a := &lineAppender{clientID: "job", firstSequence: 41, lines: 3, output: bufio.NewWriter(io.Discard)}
	a.print(&lineOutcome{line: 1})
	a.print(&lineOutcome{line: 2, err: client.ErrRefused})
	a.print(&lineOutcome{line: 3, err: fmt.Errorf("%w: %w", client.ErrUnknown, client.ErrClosed)})
	if advice := a.explainFailure().Error(); !strings.Contains(advice, `from line 2 with --client-id "job" --seq 42.`) {
		t.Errorf("the advice is %q", advice)
	}
	a.print(&lineOutcome{line: 4, err: client.ErrUnknown}) // It was in doubt, and then its number was found taken.
	if advice := a.explainFailure().Error(); safeAdvice.MatchString(advice) {
		t.Errorf("the advice is %q", advice)
	}
}

func TestAppendClaimsNoNumberThatAnotherProcessUsed(t *testing.T) {
	sh := shellFor(t, localtest.Start(t, local.Options{Replicas: 1}))
	for id, theirs := range map[string]string{"same": "mine\n", "other": "theirs\n", "many": strings.Repeat("x\n", client.MaxRemember+1)} {
		line := "append --stream s --client-id " + id
		complaint, code := sh.interrupt(line, "first\n", func() { sh.run(theirs, line) }, "mine\n")
		if code != exitRefused && code != exitUnknown || safeAdvice.MatchString(complaint) {
			t.Errorf("%s: exit %d, and %q", id, code, complaint)
		}
	}
}

func TestALongImportCanBeRunAgainButIsNoPlainSuccess(t *testing.T) {
	sh := shellFor(t, localtest.Start(t, local.Options{Replicas: 1}))
	const line = "append --stream s --client-id job --seq 1"
	lines := numberedLines(client.MaxRemember + 3)
	sh.run(strings.Join(lines[:len(lines)-1], ""), line)
	output, complaint, code := sh.run(strings.Join(lines, ""), line)
	if code != exitUnknown || !strings.HasPrefix(output, "unchecked\nunchecked\n") || !strings.Contains(complaint, "too long ago") {
		t.Errorf("exit %d, printed %.40q and %q", code, output, complaint)
	}
	sh.prints("", "read --linearizable", strings.Join(lines, ""))
}
