package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/client"
)

const (
	// MaxBodySize is the size of the largest request body whose values a record shows.
	MaxBodySize = 1 << 20
	// maxRequestSiteCount bounds the sites of one undecided request that get a record of their own.
	maxRequestSiteCount = 20
)

// publicField matches the names of the fields whose values are recorded. Any other field may hold a secret.
var publicField = regexp.MustCompile(`^(\w+_(w|wh|ms|percent|address|minutes)|id|name|role|region|start|mode|weight|` +
	`replaces|tariff|time_zone|efficiency|wear_per_kwh|reserve_accounting|reference|price_per_mwh|month|` +
	`group|scope|reason|missing_node_ids|standby_call_in_split|phase|authority_sha256|force)$`)

// requestValues holds the name=value texts of a request by site ID. The empty ID has those that name no site.
type requestValues map[string][]string

// describeRequest returns a copy of record with the requested values, for each site that the JSON body names.
func describeRequest(record client.AuditRecord, body []byte) (records []client.AuditRecord) {
	decoder := json.NewDecoder(bytes.NewReader(body[:min(len(body), MaxBodySize)]))
	decoder.UseNumber()
	var fields map[string]any
	if len(body) > 0 && decoder.Decode(&fields) != nil {
		record.Detail = "(the body is too large or not a JSON object)"
		return []client.AuditRecord{record}
	}
	values := requestValues{}
	values.addObject("", fields)
	common := values[""]
	delete(values, "")
	for index, siteID := range slices.Sorted(maps.Keys(values)) {
		if index == maxRequestSiteCount {
			record.SiteID, record.Detail = "", fmt.Sprintf("(%d more sites)", len(values)-index)
			return append(records, record)
		}
		record.SiteID, record.Detail = siteID, strings.Join(append(values[siteID], common...), " ")
		records = append(records, record)
	}
	if len(records) > 0 {
		return records
	}
	record.Detail += strings.Join(common, " ")
	return []client.AuditRecord{record}
}

// addObject adds the public fields of a JSON object, under the site that it names or else under siteID.
func (v requestValues) addObject(siteID string, fields map[string]any) {
	for _, name := range []string{"id", "site_id"} {
		if id, isText := fields[name].(string); isText {
			siteID = id
			v.addSite(id)
			delete(fields, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		v.addValue(siteID, name, fields[name])
	}
}

func (v requestValues) addValue(siteID, name string, value any) {
	switch value := value.(type) {
	case map[string]any:
		v.addObject(siteID, value)
	case []any:
		for _, element := range value {
			v.addValue(siteID, name, element)
		}
	default:
		if name == "site_ids" {
			v.addSite(fmt.Sprint(value))
		} else if value != "" && publicField.MatchString(name) {
			v[siteID] = append(v[siteID], fmt.Sprint(name, "=", value))
		}
	}
}

func (v requestValues) addSite(siteID string) {
	if v[siteID] == nil {
		v[siteID] = []string{}
	}
}
