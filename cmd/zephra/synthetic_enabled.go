//go:build synthetic

package main

const hasSyntheticSites = true
