package test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/check/knownbug"
	"tideline/internal/tools/local/localtest"
)

func TestAnHTTPWorkerWithOtherStreamsSkipsNothingThoughMovesHaveNoSelection(t *testing.T) {
	bug, c := knownbug.Expect(t, "C20"), startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "a", "a", "b")
	localtest.Get(log.SetCursor(patient(t), "j", 0))(t)
	const read = "GET /v1/read?cursor=j&limit=1&prefix="
	var page struct{ Move map[string]json.RawMessage }
	a.call(node, read+"a", "").is(200, `"index":0,`).decode(&page)
	delete(page.Move, "selection")
	moves := fmt.Sprintf(`{"moves":[%s]}`, localtest.Get(json.Marshal(page.Move))(t))
	a.call(node, "POST /v1/append", moves, "Content-Type", "application/json").is(200)
	if got := a.call(node, read+"b", ""); got.status == 200 && strings.Contains(got.body, `"index":2,`) {
		bug.Errorf("the second worker is led past entry 1, which the first has not handled")
	} else {
		got.is(400, "other streams")
	}
}
