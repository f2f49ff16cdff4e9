package streams_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

var profileDir = flag.String("profiles", "", "a folder for the leader's profile and trace at each size, which slow it")

func (c *carrier) askLeader(path string) []byte {
	response, err := http.Get("http://" + c.leader().Config.HTTP + path)
	if err != nil {
		c.Error(err)
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		c.Errorf("%s gave %s, %v", path, response.Status, err)
	}
	return body
}

// turnSeconds is how long the leader's turns have taken so far.
func (c *carrier) turnSeconds() float64 {
	_, rest, _ := strings.Cut(string(c.askLeader("/metrics")), `tideline_stage_busy_seconds_total{stage="turn"} `)
	value, _, _ := strings.Cut(rest, "\n")
	seconds, err := strconv.ParseFloat(value, 64)
	c.must(err)
	return seconds
}

// profile takes most of a timing.
func (c *carrier) profile(streams int64) {
	for _, kind := range []string{"profile", "trace", "allocs"} {
		data := c.askLeader(fmt.Sprintf("/debug/pprof/%s?seconds=%d", kind, int(duration.Seconds()/3)))
		if err := os.WriteFile(filepath.Join(*profileDir, fmt.Sprintf("%d.%s", streams, kind)), data, 0o600); err != nil {
			c.Error(err)
		}
	}
}
