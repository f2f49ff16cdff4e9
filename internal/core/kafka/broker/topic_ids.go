package broker

import (
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// eachTopic visits the topics that the user may see, a page at a time, until there are no more or the visitor wants none.
func (c *Conn) eachTopic(x *exchange, from string, then func(), visit func(*wire.TopicView) (more bool)) {
	c.consult(x, &wire.CatalogRequest{Linearizable: from == "", ListTopics: true, FromName: from}, func(page *wire.Catalog) {
		c.grow(x, -page.Size()) // It is not kept.
		more := true
		for i := 0; more && i < len(page.Topics); i++ {
			more = visit(&page.Topics[i])
		}
		if more && page.NextName != "" {
			c.eachTopic(x, page.NextName, then, visit)
		} else {
			then()
		}
	})
}

// nameTopics fills in the names of those of some topics that exist. Each is where a request has no name, by the ID that it has instead.
func (c *Conn) nameTopics(x *exchange, unnamed map[[16]byte]**string, then func()) {
	name := func(view *wire.TopicView) (more bool) {
		id := protocol.TopicID(view.Name, view.Birth)
		if slot := unnamed[id]; slot != nil {
			*slot = new(view.Name)
			delete(unnamed, id)
		}
		return len(unnamed) > 0
	}
	if len(unnamed) > 0 && name(&wire.TopicView{Name: wire.WholeLogTopic}) {
		c.eachTopic(x, "", then, name)
	} else {
		then()
	}
}
