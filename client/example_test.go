package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"tideline/client"
)

func Example() {
	ctx := context.Background()
	tideline, err := client.New(client.Config{Addrs: addrs})
	if err != nil {
		log.Fatal(err)
	}
	defer tideline.Close()

	// These two are saved together or not at all.
	_, err = tideline.Append(ctx,
		client.Record{Stream: "shipments", Value: []byte("crate 17 has left")},
		client.Record{Stream: "invoices", Value: []byte("crate 17 costs 120")},
	)
	if err != nil {
		log.Fatal(err)
	}

	query := client.Query{Streams: []string{"invoices", "shipments"}, Linearizable: true}
	for entry, err := range tideline.Read(ctx, query) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: %s\n", entry.Stream, entry.Value)
	}
	// Output:
	// shipments: crate 17 has left
	// invoices: crate 17 costs 120
}

func ExampleClient_Submit() {
	ctx := context.Background()
	tideline, _ := client.New(client.Config{Addrs: addrs})
	defer tideline.Close()

	var saved, refused, unknown int // Callbacks run one at a time, so these need no lock.
	for i := range 1000 {
		record := client.Record{Stream: "positions", Value: fmt.Append(nil, "lorry ", i)}
		tideline.Submit(ctx, client.Batch{Records: []client.Record{record}}, func(_ client.Receipt, err error) {
			switch {
			case err == nil:
				saved++
			case errors.Is(err, client.ErrRefused):
				refused++
			default:
				unknown++
			}
		})
	}
	tideline.Flush(ctx)
	fmt.Println(saved, "saved,", refused, "refused,", unknown, "unknown")
	// Output: 1000 saved, 0 refused, 0 unknown
}

// Of two writers that both believe a stream is empty, only one gets to write.
func ExampleCondition() {
	ctx := context.Background()
	tideline, _ := client.New(client.Config{Addrs: addrs})
	defer tideline.Close()

	for _, ship := range []string{"Alba", "Brigid"} {
		_, err := tideline.AppendBatch(ctx, client.Batch{
			Records: []client.Record{{Stream: "berth-4", Value: []byte(ship)}},
			If:      []client.Condition{{Stream: "berth-4", NextOffset: 0}},
		})
		switch {
		case err == nil:
			fmt.Println(ship, "has the berth")
		case errors.Is(err, client.ErrConditionFailed):
			fmt.Println(ship, "is too late")
		default:
			log.Fatal(err)
		}
	}
	// Output:
	// Alba has the berth
	// Brigid is too late
}

// A job that numbers its appends can be run again, after any failure, and saves nothing twice.
func ExampleBatch_sequence() {
	ctx := context.Background()
	importRows := func(rows ...string) {
		tideline, _ := client.New(client.Config{Addrs: addrs, ClientID: "import-2027"})
		defer tideline.Close()
		for i, row := range rows {
			receipt, err := tideline.AppendBatch(ctx, client.Batch{
				Records: []client.Record{{Stream: "ports", Value: []byte(row)}}, Sequence: uint64(i + 1),
			})
			if err != nil {
				log.Fatal(err)
			}
			fmt.Println(row, "is at offset", receipt.Offset)
		}
	}
	importRows("Leith")
	importRows("Leith", "Bergen")
	// Output:
	// Leith is at offset 0
	// Leith is at offset 0
	// Bergen is at offset 1
}

func ExampleClient_Open() {
	ctx := context.Background()
	tideline, _ := client.New(client.Config{Addrs: addrs})
	defer tideline.Close()

	alerts, err := tideline.Open(ctx, client.Query{Streams: []string{"alerts"}, From: client.AtEnd(), Follow: true})
	if err != nil {
		log.Fatal(err)
	}
	defer alerts.Close()

	if _, err := tideline.Append(ctx, client.Record{Stream: "alerts", Value: []byte("fog at Leith")}); err != nil {
		log.Fatal(err)
	}
	alert, err := alerts.Next(ctx)
	if err != nil {
		log.Fatal(err)
	}
	// To go on later, store alerts.Position() and read from client.AtIndex of it.
	fmt.Printf("%s\n", alert.Value)
	// Output: fog at Leith
}
