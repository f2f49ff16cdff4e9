package broker

import (
	"cmp"
	"fmt"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/useradmin"
	"tideline/internal/core/wire"
)

var aspects = map[kmsg.Key]wire.Aspect{
	kmsg.CreateACLs: wire.Grants, kmsg.DeleteACLs: wire.Revocations,
	kmsg.AlterUserSCRAMCredentials: wire.Passwords, kmsg.AlterClientQuotas: wire.UserQuotas,
}

// administerUsers reads the users and saves any change to them. It begins again if another change came between.
func administerUsers(c *Conn, x *exchange) {
	refuse := func(code protocol.Code, detail string) {
		x.response = useradmin.Respond(x.Body, useradmin.Refusal{Code: code, Detail: detail})
	}
	switch {
	case !c.config.HasUsers && x.Body.Key() == kmsg.DescribeClientQuotas.Int16():
		x.response, _ = useradmin.Serve(x.Body, wire.Users{}, 0)
		return
	case !c.config.HasUsers: // MirrorMaker and consoles go on after this code.
		refuse(protocol.SecurityDisabled, "this cluster has no [security], and so no users")
		return
	case c.denies(c.config.Rights.Admin.CoverEverything()):
		refuse(protocol.ClusterAuthorizationFailed, "")
		return
	}
	c.consult(x, &wire.CatalogRequest{Linearizable: true, ListUsers: true}, func(catalog *wire.Catalog) {
		var change *wire.UsersRequest
		x.response, change = useradmin.Serve(x.Body, catalog.Users, c.config.UnixMillis())
		switch x.Body.(type) {
		case *kmsg.DescribeACLsRequest, *kmsg.DescribeClientQuotasRequest, *kmsg.DescribeUserSCRAMCredentialsRequest:
			return
		}
		change = cmp.Or(change, access.NoChange(catalog.Users))
		change.Aspect, change.Resources = aspects[kmsg.Key(x.Body.Key())], useradmin.Resources(x.Body)
		change.Others = useradmin.Others(x.Body, &change.Change)
		c.write(x, change, func(result *wire.Result) {
			switch {
			case result.Code == wire.ConditionFailed:
				c.grow(x, -catalog.Size())
				administerUsers(c, x)
			case result.Code == wire.Overtaken:
				refuse(protocol.NotController, result.Detail)
				sendAway(c)
			case result.Code.Retriable():
				c.hangUp(fmt.Errorf("%w: %s", ErrUnavailable, result.Detail))
			case result.Code != wire.OK:
				refuse(protocol.InvalidRequest, result.Detail)
			}
		})
	})
}
