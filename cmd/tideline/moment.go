package main

import (
	"errors"
	"strings"
	"time"
)

// moment is a flag that takes a time or an age.
type moment struct{ time.Time }

func (m *moment) Set(text string) (err error) {
	age, err := time.ParseDuration(text)
	if days, inDays := strings.CutSuffix(text, "d"); inDays && len(days) <= len("99999") && strings.Trim(days, "0123456789.") == "" {
		age, err = time.ParseDuration(days + "h")
		age *= 24
	}
	if err == nil && age > 0 {
		m.Time = time.Now().Add(-age)
	} else if m.Time, err = time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1)); err != nil {
		return errors.New("give a time with its zone, such as 2027-01-08T09:00:00Z, or an age such as 15m, 48h or 7d")
	}
	return nil
}

func (m *moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339)
}

func (*moment) Type() string { return "time" }
