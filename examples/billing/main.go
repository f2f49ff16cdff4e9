// Billing writes one invoice for each booking, exactly once, however many copies of it run and whenever they are killed.
//
//	tideline dev &
//	go run ./examples/billing &
//	echo '{"id":"HF-17","kilograms":1200}' | tideline append --stream bookings.hamburg
//	tideline read --stream invoices --follow
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"tideline/client"
)

const centsPerKilogram = 35

type booking struct {
	ID        string `json:"id"`
	Kilograms int64  `json:"kilograms"`
}

type invoice struct {
	Booking string `json:"booking"`
	Cents   int64  `json:"cents"`
}

func main() {
	addrs := flag.String("addr", "127.0.0.1:7100", "some replicas, as host:port,host:port")
	lease := flag.Duration("lease", 6*time.Second, "how soon other workers take over from one that has died")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	tideline, err := client.New(client.Config{Addrs: strings.Split(*addrs, ",")})
	if err != nil {
		log.Fatal(err)
	}
	defer tideline.Close()

	// Each port has a stream of bookings, and new ports need no change here. The workers share them out.
	job := client.Job{Name: "billing", Query: client.Query{Prefix: "bookings."}, Shards: 8, Lease: *lease}
	if err := tideline.Process(ctx, job, bill); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

// bill may see a booking twice, but the log saves only one of the invoices.
func bill(_ context.Context, entries []client.Entry) (output []client.Record, _ error) {
	for _, entry := range entries {
		var booked booking
		if err := json.Unmarshal(entry.Value, &booked); err != nil {
			// To return the error would stop all billing at one bad booking.
			output = append(output, client.Record{Stream: "unbillable", Key: []byte(err.Error()), Value: entry.Value})
			continue
		}
		value, err := json.Marshal(invoice{Booking: booked.ID, Cents: booked.Kilograms * centsPerKilogram})
		if err != nil {
			return nil, err
		}
		output = append(output, client.Record{Stream: "invoices", Key: []byte(booked.ID), Value: value})
	}
	return output, nil
}
