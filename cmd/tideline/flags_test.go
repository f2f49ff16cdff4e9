package main

import (
	"testing"
	"time"
)

func TestALeadingZeroIsNotOctal(t *testing.T) {
	trim, _, _ := newRootCommand().Find([]string{"trim"})
	if err := trim.ParseFlags([]string{"--before", "0100"}); err != nil || trim.Flag("before").Value.String() != "100" {
		t.Errorf("got %v, %v", trim.Flag("before").Value, err)
	}
}

func TestAnAgeMayBeInDays(t *testing.T) {
	var since moment
	if err := since.Set("7d"); err != nil || time.Since(since.Time).Round(time.Hour) != 7*24*time.Hour {
		t.Errorf("got %v, %v", since, err)
	}
	for _, unclear := range []string{"1h7d", "d", "2027-01-08", "999999d"} {
		if since.Set(unclear) == nil {
			t.Errorf("%s was taken for %v", unclear, since)
		}
	}
}
