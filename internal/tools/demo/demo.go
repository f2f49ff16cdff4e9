// Package demo invents traffic for Harrowgate Freight, so that a new user has something to look at. It is also a
// small example of the client: each step in a shipment's life is one append, and some steps span two streams.
package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"tideline/client"
)

// Stream is the stream that has an entry for every step.
const Stream = "shipments"

const (
	pause    = 100 * time.Millisecond
	underWay = 12 // Shipments at any one time.
)

var (
	customers = []string{"Alder and Finch", "Brightwater Mills", "Corvid Tools", "Dunmore Dairy", "Eastlake Glass"}
	ports     = []string{"Antwerp", "Bilbao", "Felixstowe", "Gdansk", "Gothenburg", "Hamburg", "Rotterdam"}
	// Each step's second stream is written in the same append, so that an invoice and its delivery always match.
	steps = []struct{ name, alsoIn string }{
		{"booked", "orders"}, {"collected", ""}, {"cleared", "customs"}, {"sailed", ""}, {"delivered", "invoices"},
	}
)

type shipment struct {
	ID       string `json:"shipment"`
	Event    string `json:"event"`
	Customer string `json:"customer"`
	From     string `json:"from"`
	To       string `json:"to"`
	Kilos    int    `json:"kilos"`
	step     int
}

func newShipment() shipment {
	route := rand.Perm(len(ports))
	return shipment{
		ID:       fmt.Sprintf("HF-%07d", rand.IntN(10_000_000)),
		Customer: customers[rand.IntN(len(customers))],
		From:     ports[route[0]],
		To:       ports[route[1]],
		Kilos:    50 + rand.IntN(20_000),
	}
}

// advance takes the shipment's next step, and returns the records that tell of it.
func (s *shipment) advance() []client.Record {
	if s.step == 0 {
		*s = newShipment()
	}
	step := steps[s.step]
	s.Event, s.step = step.name, (s.step+1)%len(steps)
	value, _ := json.Marshal(s)
	records := []client.Record{{Stream: Stream, Key: []byte(s.ID), Value: value}}
	if step.alsoIn != "" {
		records = append(records, client.Record{Stream: step.alsoIn, Key: []byte(s.ID), Value: value})
	}
	return records
}

// Run appends about ten times a second until the context ends. It outlasts any outage.
func Run(ctx context.Context, addrs []string) error {
	log, err := client.New(client.Config{Addrs: addrs})
	if err != nil {
		return err
	}
	defer log.Close()
	var shipments [underWay]shipment
	for {
		moving := &shipments[rand.IntN(underWay)]
		if _, err := log.Append(ctx, moving.advance()...); err != nil {
			moving.step = 0 // The step may be missing from the log, so this shipment's story ends here.
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
	}
}
