//go:build !synthetic

package main

// hasSyntheticSites is false in a release, because synthetic sites open their sessions without a certificate.
// make build-synthetic enables them for benchmarks. See journal/synthetic-sites.md.
const hasSyntheticSites = false
