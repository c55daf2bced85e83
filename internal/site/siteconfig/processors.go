package siteconfig

import "runtime"

// sitesPerProcessor keeps the thread count of a small process low, because thousands may share a machine.
const sitesPerProcessor = 125

// ComputeProcessorCount returns the GOMAXPROCS value for a process with siteCount sites.
func ComputeProcessorCount(siteCount int) int {
	return min(runtime.GOMAXPROCS(0), 1+siteCount/sitesPerProcessor)
}
