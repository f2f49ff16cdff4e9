package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasAnExampleWithRealFlags(t *testing.T) {
	root := newRootCommand()
	invocation := regexp.MustCompile(`(?m)(?:^|\s)tideline ([^|>#\n]*)`)
	var check func(*cobra.Command)
	check = func(command *cobra.Command) {
		if command.Short == "" || !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%s needs a summary and an example", command.CommandPath())
		}
		for _, example := range invocation.FindAllStringSubmatch(command.Example, -1) {
			shown, rest, err := newRootCommand().Find(strings.Fields(example[1]))
			if err == nil {
				err = shown.ParseFlags(rest)
			}
			if err != nil {
				t.Errorf("the example %q: %v", example[0], err)
			}
		}
		for _, child := range command.Commands() {
			check(child)
		}
	}
	check(root)
}

func TestShellsCompleteCommandsAndFlags(t *testing.T) {
	for line, want := range map[string]string{
		"completion bash": "__start_tideline", "completion zsh": "#compdef tideline", "completion fish": "complete -c tideline",
		"__complete ver": "verify", "__complete read --lin": "--linearizable",
	} {
		var out strings.Builder
		root := newRootCommand()
		root.SetOut(&out)
		root.SetErr(&out)
		root.SetArgs(strings.Fields(line))
		if err := root.Execute(); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("%s gave %v and no %q", line, err, want)
		}
	}
}
