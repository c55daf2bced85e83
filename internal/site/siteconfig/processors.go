package siteconfig

import "runtime"

// sitesPerProcessor keeps the thread count of a small process low, because thousands may share a machine.
const sitesPerProcessor = 125

// ComputeProcessorCount returns the GOMAXPROCS value for a process with siteCount sites, which is one of processCount
// on its machine. They divide the cores, because each further processor costs wake-ups and spinning.
func ComputeProcessorCount(siteCount, processCount int) int {
	return min((runtime.GOMAXPROCS(0)+processCount-1)/processCount, 1+siteCount/sitesPerProcessor)
}
