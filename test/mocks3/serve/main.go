// Command serve runs the mock of S3 by itself, for a cluster on separate machines. Its bucket is "log". It checks no credentials, so
// use a closed network.
//
//	serve -listen :7200 -dir /dev/shm/archive -delay 20ms               # on each of the archive's machines
//	serve -listen 127.0.0.1:7200 http://one:7200 http://two:7200        # on each node, to spread its objects over those
package main

import (
	"flag"
	"log"
	"net/http"
	"net/url"

	"tideline/test/mocks3"
)

func main() {
	listen := flag.String("listen", "127.0.0.1:7200", "the address to serve")
	dir := flag.String("dir", "", "an empty directory for the objects")
	delay := flag.Duration("delay", 0, "of each request")
	rate := flag.Float64("rate", 80e6, "the bytes a second of one request")
	flag.Parse()
	var stores []*url.URL
	for _, argument := range flag.Args() {
		store, err := url.Parse(argument)
		if err != nil {
			log.Fatal(err)
		}
		stores = append(stores, store)
	}
	if len(stores) > 0 {
		log.Fatal(http.ListenAndServe(*listen, mocks3.Spread(stores)))
	}
	store, err := mocks3.New(*dir, *delay, *rate)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.ListenAndServe(*listen, store))
}
