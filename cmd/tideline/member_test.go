package main

import (
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/server/config"
)

func TestALearnerThatIgnoresASoleVoterIsExplained(t *testing.T) {
	node := func(id int) client.Node { return client.Node{Member: client.Member{ID: id, Learner: id == 3}} }
	learner := node(3)
	sole := client.Status{Leader: 2, Nodes: []client.Node{node(2), learner, node(1001)}}
	two := client.Status{Leader: 2, Nodes: []client.Node{node(1), node(2), learner}}
	listed := []config.Member{{ID: 2}, {ID: 1}}
	if advice := soleVoterAdvice(sole, &learner, listed); !strings.Contains(advice, "list only replica 2") {
		t.Errorf("with a removed replica in its config, the advice is %q", advice)
	}
	if advice := soleVoterAdvice(sole, &learner, listed[:1]) + soleVoterAdvice(two, &learner, listed); advice != "" {
		t.Errorf("with a config that is right, the advice is %q", advice)
	}
}
