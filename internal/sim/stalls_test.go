package sim_test

import (
	"fmt"
	"testing"
)

// passesBesideStalls runs some steps on a calm cluster that replica 1 leads.
func passesBesideStalls(t *testing.T, replicas int, steps string) {
	t.Helper()
	const calm = "set replicas %d\nset readers 0\nset writers 2\nset append-pause 100ms\nexpect 1 appends\nwait 500ms\nhand over to 1\nwait 2s\n"
	passesUnder(t, 5, fmt.Sprintf(calm, replicas)+steps)
}

func TestAppendsResumeThoughEveryFollowerKeepsStalling(t *testing.T) {
	t.Parallel()
	passesBesideStalls(t, 5, "starve 2,3,4,5 to 10 percent of each 500ms\nwait 3s\nfreeze 1\nexpect 1 appends")
	passesBesideStalls(t, 5, "starve all to 10 percent of each 500ms\nwait 3s\ncut leader from others\nexpect 1 appends")
}

func TestAFarWorseLeaderIsReplacedBesideAMajorityThatStalls(t *testing.T) {
	t.Parallel()
	const story = "%s\nwait 2s\nexpect 1 to be leader\n%s\nexpect a new leader within 7s"
	const freezing = "starve 1 to 10 percent of each 1s"
	passesBesideStalls(t, 3, fmt.Sprintf(story, "starve 2,3 to 50 percent of each 600ms", freezing))
	passesBesideStalls(t, 5, fmt.Sprintf(story, "starve 2,3,4,5 to 25 percent of each 200ms", freezing))
	passesBesideStalls(t, 3, fmt.Sprintf(story, "starve 2,3 to 80 percent of each 500ms", "delay 1 by 100ms"))
}

func TestStallsThatAllShareDeposeNobody(t *testing.T) {
	t.Parallel()
	for _, share := range []string{"30 percent of each 100ms", "25 percent of each 200ms", "10 percent of each 500ms"} {
		passesBesideStalls(t, 5, "starve all to "+share+"\nexpect no election in 10s")
	}
	passesBesideStalls(t, 3, "starve all to 30 percent of each 1s\nexpect no election in 13s")
}

// A follower's usual window would allow about 300 a second.
func TestSlowSyncsAreNotHeldToTheUsualWindows(t *testing.T) {
	t.Parallel()
	passesUnder(t, 3, `
set widens-for-slow-disks true
set readers 0
set writers 8
set burst 16
set value-bytes 200
set window-bytes 32768
set cache-bytes 524288
set segment-bytes 4194304
expect 1 appends
slow the disk of all by 100ms
wait 2s
expect 500 entries a second over 3s
heal
expect convergence`)
}
