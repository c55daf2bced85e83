package scenario

import (
	"errors"
	"fmt"
	"slices"

	"zephra.example/zephra/internal/history"
)

// syntheticActions are those whose effects the sums of synthetic sites can show.
var syntheticActions = []Action{
	IsolateSites, KillReplica, PauseReplica, IsolateReplica, Order, SetClientReserve, Rebalance, Stop, Limit,
}

// validateSynthetic returns an error that names each field that synthetic sites do not support.
func (s *Scenario) validateSynthetic() error {
	if !s.Fleet.IsSynthetic {
		return nil
	}
	problems := []error{
		checkBounds("gateways", s.Gateways, 1, maxGatewayCount),
		refuseField("fleet.initial_headroom_kwh", s.Fleet.InitialHeadroomKWh != nil),
		refuseField("network.tcp_min_timeout", s.Network.TCPMinTimeout > 0),
		refuseField("network.routed_cuts", s.Network.RoutesCuts),
	}
	for index, event := range s.Events {
		name := fmt.Sprintf("events[%d]", index)
		nodeIndex, isIndex := event.Replica.ParseIndex()
		isGateway := event.Replica == Gateway || event.Replica == All || isIndex && nodeIndex >= s.Replicas
		problems = append(problems,
			checkChoice(name+".action", event.Action, syntheticActions...),
			refuseField(name+".sites of a stop", event.Action == Stop && event.Sites != nil),
			refuseField(name+".replica with a gateway", isGateway))
	}
	return s.validateCohorts("fleet.synthetic", problems)
}

// validateRoutedCuts returns an error that names each field that needs a relay.
func (s *Scenario) validateRoutedCuts() error {
	if !s.Network.RoutesCuts {
		return nil
	}
	problems := []error{
		refuseField("a delay of network.round_trip or network.jitter", s.Network.RoundTrip+s.Network.Jitter > 0),
		refuseField("a packet relay", s.Network.RelaysPackets()),
	}
	for index, event := range s.Events {
		problems = append(problems, refuseField(fmt.Sprintf("events[%d].action %s", index, event.Action),
			event.Action == DelaySites || event.Action == IsolateMinority))
	}
	return s.validateCohorts("network.routed_cuts", problems)
}

// validateCohorts returns problems, and those of each cut that treats the sites of a cohort differently, for field.
func (s *Scenario) validateCohorts(field string, problems []error) error {
	problems = append(problems, refuseField("churn", s.Churn.OfflinePercent > 0))
	for index, event := range s.Events {
		problems = append(problems, refuseField(fmt.Sprintf("events[%d].position", index), event.Position != nil))
	}
	if err := errors.Join(problems...); err != nil {
		return fmt.Errorf("with %s: %w", field, err)
	}
	return nil
}

func refuseField(field string, isSet bool) error {
	if isSet {
		return fmt.Errorf("%s is not supported", field)
	}
	return nil
}

// assignCohorts puts two sites into one cohort if every cut and every order includes both or neither.
func (p *Setup) assignCohorts() {
	type cohortKey struct{ region, cuts string }
	keys, orderedRegions := make([]cohortKey, len(p.Sites)), map[string]bool{}
	for eventIndex, event := range p.Events {
		orderedRegions[event.Region] = true
		if name := fmt.Sprint(eventIndex, ","); event.Action == IsolateSites {
			for _, index := range p.EventSites[eventIndex] {
				keys[index].cuts += name
			}
		}
	}
	indexByKey := map[cohortKey]int{}
	for index, key := range keys {
		site := &p.Sites[index]
		for _, path := range [...]string{site.Region, site.Group} {
			if path != "" && orderedRegions[path] {
				key.region = path
			}
		}
		if _, exists := indexByKey[key]; !exists {
			indexByKey[key], p.Cohorts = len(p.Cohorts), append(p.Cohorts, history.Cohort{Region: key.region})
		}
		site.Cohort = indexByKey[key]
		p.Cohorts[site.Cohort].SiteCount++
		p.Cohorts[site.Cohort].RatedPower += site.RatedPower
	}
}

// ListCohorts returns the ascending indexes of the cohorts of the given sites.
func (p *Setup) ListCohorts(siteIndexes []int) (cohorts []int) {
	for _, index := range siteIndexes {
		if position, exists := slices.BinarySearch(cohorts, p.Sites[index].Cohort); !exists {
			cohorts = slices.Insert(cohorts, position, p.Sites[index].Cohort)
		}
	}
	return cohorts
}

// CountSiteProcesses returns the number of processes that run sites.
func (p *Setup) CountSiteProcesses() int {
	if p.Fleet.IsSynthetic {
		return p.Gateways
	}
	return len(p.ProcessSites)
}
