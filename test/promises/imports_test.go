package main

import (
	"go/build"
	"strings"
	"testing"
)

// One mistake must not blind both the log and its judge.
func TestTheCheckImportsNothingInternal(t *testing.T) {
	own, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range own.Imports {
		if strings.Contains(path, "/internal/") {
			t.Errorf("it imports %s", path)
		}
	}
}
