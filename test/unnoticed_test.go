package test

import (
	"encoding/json"
	"fmt"
	"testing"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func TestAnHTTPWorkerWithOtherStreamsSkipsNothingThoughMovesHaveNoSelection(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "a", "a", "b")
	localtest.Get(log.SetCursor(patient(t), "j", 0))(t)
	const read = "GET /v1/read?cursor=j&limit=1&prefix="
	var page struct{ Move map[string]json.RawMessage }
	a.call(node, read+"a", "").is(200, `"index":0,`).decode(&page)
	selection := page.Move["selection"]
	move := func() string { return fmt.Sprintf(`"moves":[%s]}`, localtest.Get(json.Marshal(page.Move))(t)) }
	delete(page.Move, "selection")
	for _, start := range []string{"{", `{"entries":[{"stream":"out"}],`} {
		a.call(node, "POST /v1/append", start+move(), "Content-Type", "application/json").is(400, "needs a selection")
	}
	a.call(node, read+"b", "").is(200, `"from":0`)
	page.Move["selection"] = selection
	a.call(node, "POST /v1/append", "{"+move(), "Content-Type", "application/json").is(200)
	a.call(node, read+"b", "").is(400, "other streams")

	a.call(node, "PUT /v1/cursors/both?position=0", "").is(200, `"generation":3`)
	a.call(node, "POST /v1/append", `{"moves":[{"cursor":"both","generation":3,"from":0,"to":1,"selection":"any"}]}`).is(200)
	a.call(node, "GET /v1/read?cursor=both&prefix=b", "").is(200, `"selection":"`)
}
