package raft

import (
	"strings"
	"testing"

	"tideline/internal/core/base/notice"
)

func TestAPauseDoesNotCountAsWaitingForAHolder(t *testing.T) {
	c := &cluster{t: t}
	// 5 stands as it wakes. Its peers tell it of a commit, but have not heard it yet, so none of them is in touch.
	c.run("cluster 5; elect 1; wait 1s; pause 5; partition 1 2 3 4; propose 1; wait 6s")
	c.run("lose Heartbeat Replicate; heal; wait 100ms; stand 5; resume 5; wait 20ms; lose; wait 3s")
	if strings.Contains(c.output.String(), string(notice.HolderAwaited)) {
		t.Errorf("%s\nan alarm, though the leader holds the log", &c.output)
	}
}
