//go:build !linux

package main

func allowedCores() []int { return firstCores() }

func roomInMemory(string) uint64 { return 0 }
