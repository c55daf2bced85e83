package tariff

import (
	"maps"
	"slices"
	"strings"
)

// bulkKeyReplacer maps the field names of URDB's bulk download to those of its API.
var bulkKeyReplacer = strings.NewReplacer(
	"strux", "structure", "schedule", "schedule", "sched", "schedule", "keyvals", "attrs",
	"ratename", "name", "utilityname", "utility", "rateunits", "rateunit", "flatdemandunits", "flatdemandunit",
)

// convertBulkRate returns an object of the bulk download in the form of the API.
func convertBulkRate(members object) object {
	rate := object{}
	for _, key := range slices.Sorted(maps.Keys(members)) {
		value := members[key]
		charge, isStructure := strings.CutSuffix(key, "strux")
		if periods, isArray := value.([]any); isArray && isStructure {
			for index, period := range periods {
				if wrapper, isObject := period.(map[string]any); isObject {
					periods[index] = newObject(wrapper)[charge+"tiers"]
				}
			}
		}
		if identifier, isObject := value.(map[string]any); isObject && key == "_id" {
			key, value = "label", newObject(identifier).getText("$oid")
		}
		rate[bulkKeyReplacer.Replace(key)] = value
	}
	return rate
}
