package security

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/trail"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestRelaysAndEdgesKeepTheTrailsRules(t *testing.T) {
	c := startCluster(t)
	c.passwords["all"] = c.user("add", "all", "--read", "*", "--append", "*")
	relay, edge := localtest.Get(c.AddRelay())(t), localtest.Get(c.AddRelay())(t)
	edge.Config.ID, edge.Config.Kafka = wire.FirstEdge, ""
	localtest.Must(t, edge.Config.Save(edge.ConfigPath))
	succeed(t, nil, "certify", "--config", edge.ConfigPath)
	admin, all, browser := c.as("admin", ""), c.as("all", ""), c.browser(c.Admin().TLS)
	for round, node := range []*local.Node{relay, edge} {
		localtest.Must(t, node.Start())
		status := func(user, method, path string) int {
			request := localtest.Get(http.NewRequestWithContext(c.ctx, method, "https://"+node.Config.HTTP+path, nil))(t)
			request.SetBasicAuth(user, c.passwords[user])
			response, err := browser.Do(request)
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			return response.StatusCode
		}
		stream, id := fmt.Sprint("s", round), node.Config.ID
		end := localtest.Get(all.Append(c.ctx, record(stream, "v")))(t).Index
		c.eventually("it takes a trim", func() bool { return status("admin", "POST", "/v1/trim/"+stream+"?before=1") == http.StatusOK })
		c.eventually("it gives an admin the trail", func() bool { return status("admin", "GET", "/v1/read?stream="+wire.AuditStream) == http.StatusOK })
		c.eventually("it denies that to others", func() bool { return status("all", "GET", "/v1/read?stream="+wire.AuditStream) == http.StatusForbidden })
		c.eventually("the trail has the denial", func() bool {
			events, _ := c.events()
			return slices.ContainsFunc(events, func(e trail.Event) bool { return e.Node == id && e.User == "all" && e.Outcome == trail.Denied })
		})
		if changes := strings.Join(c.changes(), "\n"); strings.Count(changes, "admin http stream.trim "+stream) != 1 {
			t.Errorf("after a trim at node %d the trail has\n%s", id, changes)
		}
		next, until := end+1, localtest.Get(admin.End(c.ctx))(t).Index
		pass := func(removal client.Removal) {
			if removal.IsOfAuditTrail() && removal.From == next {
				next = removal.Until
			}
		}
		for entry, err := range all.Read(c.ctx, client.Query{Node: int(id), From: client.AtIndex(next), Until: until, OnRemoved: pass}) {
			t.Fatalf("node %d gave %+v, %v", id, entry, err)
		}
		if next != until {
			t.Errorf("node %d accounted for the indexes before %d, and not %d", id, next, until)
		}
	}
}
