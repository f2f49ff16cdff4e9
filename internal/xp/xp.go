// Package xp has the switches of an experiment.
package xp

import "os"

func on(name string) bool { return os.Getenv("X_"+name) != "" }

var NoFoot, NoList, NoStep, Spin = on("NOFOOT"), on("NOLIST"), on("NOSTEP"), on("SPIN")
