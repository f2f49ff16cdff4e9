// Package releases opens, with the real program, clusters that earlier releases wrote: three replicas' directories, configs and
// anchors, and their archive. The script `remake` builds those releases from the history and has them write testdata anew.
package releases
