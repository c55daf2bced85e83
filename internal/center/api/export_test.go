package api

// RestrictedRoles exposes the table of permissions to the test of every route.
var RestrictedRoles = restrictedRoles

// GroupMeterRuns exports groupMeterRuns.
var GroupMeterRuns = groupMeterRuns
