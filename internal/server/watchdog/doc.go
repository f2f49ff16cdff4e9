// Package watchdog keeps Kafka clients going while a replica's process is frozen.
//
// A Kafka client with default settings waits 20 to 60 s for a silent broker, but acts at once when its connection
// breaks. The kernel keeps a frozen process's connections open, so another process has to break them. The replica
// starts one, and sends it heartbeats. It accepts each Kafka connection, and keeps a copy of the socket that it hands to
// the replica. When the heartbeats stop, it resets the sockets.
//
// Some clients then try the same address for 5 s before they ask for another. Any replica can serve any partition, so
// until the thaw the watchdog forwards new connections to another one. So it does for some seconds after the replica is
// killed or has shut down. At no other time do clients' bytes pass through it.
//
// It cannot help when the whole machine or container stops: that needs a balancer elsewhere (deploy/haproxy.cfg). It
// runs only on Linux.
package watchdog

// Command is the tideline subcommand that calls [Run].
const Command = "watchdog"
