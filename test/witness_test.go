package test

import (
	"errors"
	"testing"

	"tideline/client"
	"tideline/internal/core/base/notice"
)

// Nobody within reach knows of the last entries but the load's own clients.
func TestClientsKeepARolledBackQuorumFromResuming(t *testing.T) {
	inBothModes(t, func(t *testing.T, c cluster) {
		load := c.startLoad()
		nodes := load.Nodes()
		load.rollBack(nodes[2], load.loseTheHolders(load.flows))
		load.start(nodes[2:]...)
		load.stalls()
		load.notices(nodes[3], notice.HolderAwaited)
		load.start(nodes[1])
		c.giveWord()
		load.resumes()
		load.audit()
	})
}

// A client that has nothing to do calls on nobody, so it learns of the loss only when it is next used.
func TestAWitnessThatComesTooLateIsToldOfTheLoss(t *testing.T) {
	c := startCluster(t, strictly(false))
	nodes := c.Nodes()
	witness := c.client(client.Config{})
	record := client.Record{Stream: "s", Value: []byte("seen")}
	image := c.loseTheHolders(func() {
		_, err := witness.Append(patient(t), record)
		must(t, err)
	})
	c.rollBack(nodes[2], image)
	c.start(nodes[2:]...)
	c.command("new\n", "append", "--stream", "s").done()
	c.whole(nodes[2:]...)

	_, err := witness.Append(patient(t), record)
	if !errors.Is(err, client.ErrWrongCluster) {
		t.Errorf("the client was told of an entry that has been lost, and its next append gave %v", err)
	}
	c.notices(nodes[3], notice.HistoryForked)
	c.command("newer\n", "append", "--stream", "s").done()
}
