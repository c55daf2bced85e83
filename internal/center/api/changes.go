package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	// maxChangeSize leaves room in a log entry for the evidence and the rest of the command.
	maxChangeSize = replica.MaxEntrySize * 7 / 8
	// maxUncheckedSiteCount is the length of the longest list of sites that only the log checks.
	maxUncheckedSiteCount = 10_000
	// minPackedWeightCount weights take about 4 ms as JSON objects, on the path of every order.
	minPackedWeightCount = 1000
	// goalTimeout and goalPollInterval apply to the wait for the first step of a rebalance.
	goalTimeout      = time.Second
	goalPollInterval = 5 * time.Millisecond
)

// ChangeHeaders are the headers of every change. huma binds an embedded struct only if it is exported.
type ChangeHeaders struct {
	Key string `header:"Idempotency-Key" pattern:"^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$" doc:"A repeated key returns the first result. Random if absent."`

	Fingerprint string `header:"Idempotency-Fingerprint" maxLength:"128" doc:"Identifies a repetition in place of its body."`
}

type changeInput[Body any] struct {
	ChangeHeaders
	Body Body
}

func (s *Server) submitChange(ctx context.Context, change fleet.Change) (_ client.Change, err error) {
	if err := s.checkLargeSiteList(ctx, &change); err != nil {
		return client.Change{}, err
	}
	warnings, err := s.checkPlausibility(&change)
	if err != nil && !s.isRepetition(ctx, change) {
		return client.Change{}, err
	}
	saved, err := s.saveChange(ctx, change)
	saved.Warnings = append(warnings, saved.Warnings...)
	return saved, err
}

// isRepetition reports whether change has a saved result, which outranks any check against the present state (R3).
func (s *Server) isRepetition(ctx context.Context, change fleet.Change) (hasResult bool) {
	change.Actor, _ = ctx.Value(actorKey{}).(string)
	digest, err := change.ComputeDigest()
	s.backend.ReadApplied(func(view *round.View) {
		saved := view.State.FindResult(&change)
		hasResult = err == nil && saved != nil && saved.Digest == digest
	})
	return hasResult
}

// checkLargeSiteList keeps a large change that unknown sites refuse in full out of the log, which every voter decodes.
// The refusal is not final, because another attempt may follow a site's addition.
func (s *Server) checkLargeSiteList(ctx context.Context, change *fleet.Change) error {
	var siteIDs []string
	switch {
	case change.StartRaise != nil:
		siteIDs = change.StartRaise.Sites
	case change.SetGroups != nil:
		siteIDs = presenter.ConvertAll(change.SetGroups, func(u fleet.GroupUpdate) string { return u.Site })
	case change.Rebalance != nil:
		siteIDs = presenter.ConvertAll(
			change.Rebalance.ListWeights(),
			func(w fleet.SiteWeight) string { return w.Site },
		)
	case change.SetReserves != nil:
		siteIDs = presenter.ConvertAll(change.SetReserves, func(u fleet.ReserveUpdate) string { return u.Site })
	}
	if len(siteIDs) <= maxUncheckedSiteCount {
		return nil
	}
	_, err := readView(ctx, s.backend, func(view *round.View) (none struct{}, _ error) {
		isKnown := func(siteID string) bool {
			_, exists := view.State.FindSite(siteID)
			return exists
		}
		if change.SetReserves != nil && slices.ContainsFunc(siteIDs, isKnown) {
			return none, nil // Reserves are decided site by site.
		}
		for _, siteID := range siteIDs {
			if !isKnown(siteID) {
				return none, newRefusal(client.CodeNotFound, "site %q does not exist", siteID)
			}
		}
		return none, nil
	})
	return err
}

// checkChangeSize omits the key and the actor, for which maxChangeSize leaves room, so that a dry run agrees with it.
func checkChangeSize(change fleet.Change) error {
	change.Key, change.Actor = "", ""
	encoded, err := json.Marshal(change)
	if err == nil && len(encoded) > maxChangeSize {
		return newFinalRefusal(client.CodeInvalid,
			"the change takes %d bytes in the log and the limit is %d: send fewer sites", len(encoded), maxChangeSize)
	}
	return err
}

func (s *Server) saveChange(ctx context.Context, change fleet.Change) (client.Change, error) {
	change.Actor, _ = ctx.Value(actorKey{}).(string)
	if _, failure := s.checkActor(ctx); failure != nil && change.EnrollSite == nil {
		return client.Change{}, failure
	}
	if err := checkChangeSize(change); err != nil {
		return client.Change{}, err
	}
	change.Fingerprint = s.getFingerprint(ctx)
	result, err := s.backend.Submit(ctx, change)
	if err != nil {
		return client.Change{}, convertBackendError(err)
	}
	markAudited(ctx)
	warnings := describeInterruption(result.Interruption)
	if result.Refusal == nil {
		if result.Operation == fleet.OperationSetReserves || result.Operation == fleet.OperationStartRaise {
			s.backend.ReadApplied(func(view *round.View) { warnings = listReserveWarnings(view, result) })
		}
		warnings = append(warnings, s.listSaleWarnings(ctx, &change, result)...)
		warnings = append(warnings, s.listOfflineWarnings(ctx, result)...)
	}
	return convertResult(result, round.ProgressSaved, warnings)
}

func convertResult(result *fleet.Result, progress round.Progress, warnings []string) (client.Change, error) {
	refusedSites := presenter.ConvertAll(result.SiteRefusals, func(refusal fleet.Refusal) client.SiteRefusal {
		return client.SiteRefusal{SiteID: refusal.Site, Code: client.Code(refusal.Code), Reason: refusal.Reason}
	})
	if result.Refusal != nil {
		refusal := newFinalRefusal(client.Code(result.Refusal.Code), "%s", result.Refusal.Reason)
		refusal.RefusedSites, refusal.Fit = refusedSites, convertScheduleFit(result.Refusal.Fit)
		return client.Change{}, refusal
	}
	if result.IsOutdated {
		progress, warnings = round.ProgressSuperseded, append(warnings, outdatedValueWarning)
	}
	return client.Change{
		Key: result.Key, State: client.ChangeState(progress), Version: client.Version(result.Version),
		OrderID: uint64(result.Order), CallID: uint64(result.Call), RefusedSites: refusedSites,
		RaiseID: uint64(result.Raise), StopID: uint64(result.Stop), LoweredCount: result.LoweredCount,
		ScheduleID: uint64(result.Schedule), AwardID: uint64(result.Award),
		Warnings: slices.Concat(result.Warnings, warnings),
	}, nil
}

var errNeedsPass = errors.New("the progress of the change needs a pass over the fleet")

type changeKeyInput struct {
	Key string `path:"key" maxLength:"128"`
}

func (s *Server) getChange(ctx context.Context, input *changeKeyInput) (client.Change, error) {
	token, _ := s.checkActor(ctx) // A token that was revoked during the request keeps its name and role.
	var needsPass bool            // The progress of a target is that of every site in its scope.
	convert := func(view *round.View) (client.Change, error) {
		actor, result := token.Name, view.State.Results.FindForActor(token.Name, input.Key)
		if config.Role(token.Role) == config.RoleReadOnly {
			// This role makes no changes, so it cannot take another actor's result for its own.
			actor, result = findKeyOwner(view.State, input.Key), view.State.Results.Find(input.Key)
		}
		if signal := findSignal(view, actor, input.Key); signal != nil {
			if !needsPass {
				return client.Change{}, errNeedsPass
			}
			state := client.ChangeState(view.GetSignalProgress(signal))
			return client.Change{Key: input.Key, State: state, Version: client.Version(signal.Version)}, nil
		}
		if result == nil {
			failure := newRefusal(client.CodeNotFound, "token %q has no recent result under idempotency key %q",
				token.Name, input.Key)
			failure.Outcome = client.OutcomeUnknown
			return client.Change{}, failure
		}
		if !needsPass &&
			(result.Order != 0 || result.Call != 0 || result.Raise != 0 || result.Schedule != 0 || result.Stop != 0 ||
				result.Limit != "" || result.Award != 0) {
			return client.Change{}, errNeedsPass
		}
		warnings := listWarnings(view, result)
		if needsPass {
			warnings = presenter.AppendText(warnings, describeUnreachedSites(view, result))
		}
		change, err := convertResult(result, view.GetProgress(result), warnings)
		setReport(view, result, &change)
		return change, err
	}
	change, err := readAppliedView(s.backend, convert)
	needsPass = errors.Is(err, errNeedsPass)
	if needsPass {
		return readFleetView(ctx, s.backend, convert)
	}
	return change, err
}

// findKeyOwner returns the actor of the newest result under key, or else that of a signal's newest value, or "".
func findKeyOwner(state *fleet.State, key string) string {
	if result := state.Results.Find(key); result != nil {
		return result.Actor
	}
	for _, signal := range state.Signals {
		if signal.Key == key {
			return signal.Actor
		}
	}
	return ""
}

func parseSiteSpec(site client.SiteSpec) fleet.SiteDefinition {
	return fleet.SiteDefinition{
		ID: site.ID, Region: site.Region, Capacity: site.Capacity, RatedPower: site.RatedPower,
		MakerMinimum: site.MakerMinimum, ClientReserve: site.ClientReserve, Group: site.Group,
	}
}

func (s *Server) addSites(ctx context.Context, input *changeInput[client.AddSitesRequest]) (client.Change, error) {
	sites := presenter.ConvertAll(input.Body.Sites, parseSiteSpec)
	return s.submitChange(ctx, fleet.Change{Key: input.Key, AddSites: sites})
}

type retireSiteInput struct {
	ChangeHeaders
	SitePath
}

func (s *Server) retireSite(ctx context.Context, input *retireSiteInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, RetireSite: input.SiteID})
}

func (s *Server) setClientReserves(
	ctx context.Context,
	input *changeInput[client.ClientReservesRequest],
) (client.Change, error) {
	updates := presenter.ConvertAll(input.Body.Reserves, func(reserve client.ClientReserve) fleet.ReserveUpdate {
		update := fleet.ReserveUpdate{Site: reserve.SiteID, ClientReserve: &fleet.Amount{Energy: reserve.Reserve}}
		update.ExpectedReserve = reserve.ExpectedReserve
		if reserve.MakerMinimum != nil {
			update.MakerMinimum = &fleet.Amount{Energy: *reserve.MakerMinimum}
		}
		return update
	})
	change := fleet.Change{Key: input.Key, SetReserves: updates}
	if err := s.checkShedChange(ctx, &change); err != nil {
		return client.Change{}, err
	}
	return s.submitChange(ctx, change)
}

func (s *Server) updateSettings(ctx context.Context, input *changeInput[client.SettingsUpdate]) (client.Change, error) {
	body := input.Body
	if body == (client.SettingsUpdate{ExpectedCommitment: body.ExpectedCommitment}) {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "the body names no setting")
	}
	update := &fleet.SettingsUpdate{
		Commitment: body.Commitment, ChurnMarginPercent: body.ChurnMarginPercent,
		SplitFleetPercent: body.SplitFleetPercent, SplitRegionPercent: body.SplitRegionPercent,
		AllowsCallInSplit: body.StandbyCallInSplit, ExpectedCommitment: body.ExpectedCommitment,
	}
	if body.CallDurationMS != nil {
		update.CallDuration = new(time.Duration(*body.CallDurationMS) * time.Millisecond)
	}
	if body.ReserveAccounting != nil {
		update.Accounting = new(lease.Accounting(slices.Index(lease.AccountingNames, *body.ReserveAccounting)))
	}
	if contingency := body.Contingency; contingency != nil {
		if contingency.Mode != client.ContingencyFixed && contingency.Energy != 0 {
			return client.Change{}, newFinalRefusal(
				client.CodeInvalid,
				"contingency.energy_wh %d needs mode fixed, not %s",
				contingency.Energy,
				contingency.Mode,
			)
		}
		update.Contingency = &escrow.Contingency{
			Kind:   escrow.ContingencyKind(slices.Index(presenter.ContingencyModes, contingency.Mode)),
			Energy: contingency.Energy,
		}
	}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, SetSettings: update})
}

// startRebalance returns once the goals are saved too, so that the next fleet status shows the share changes.
func (s *Server) startRebalance(
	ctx context.Context,
	input *changeInput[client.RebalanceRequest],
) (client.Change, error) {
	weights := presenter.ConvertAll(input.Body.Weights, func(weight client.SiteWeight) fleet.SiteWeight {
		return fleet.SiteWeight{Site: weight.SiteID, Weight: weight.Weight}
	})
	change, err := s.submitChange(ctx, s.newRebalance(ctx, input.Key, weights))
	if err == nil {
		s.waitForGoals(ctx)
	}
	return change, err
}

// newRebalance packs many weights, unless an attempt from before the upgrade has saved them unpacked under key (R3).
func (s *Server) newRebalance(ctx context.Context, key string, weights []fleet.SiteWeight) fleet.Change {
	change := fleet.Change{Key: key, Rebalance: fleet.NewRebalanceStart(weights, false)}
	change.Actor, _ = ctx.Value(actorKey{}).(string)
	var saved *fleet.Result
	isPacked := len(weights) >= minPackedWeightCount
	s.backend.ReadApplied(func(view *round.View) {
		isPacked, saved = isPacked && view.State.PacksWeights(), view.State.Results.FindForActor(change.Actor, key)
	})
	if isPacked && saved != nil {
		digest, _ := change.ComputeDigest() // The weights were decoded from JSON.
		isPacked = digest != saved.Digest
	}
	change.Rebalance = fleet.NewRebalanceStart(weights, isPacked)
	return change
}

// waitForGoals ignores failures: the request is saved, so any leader saves the goals later.
func (s *Server) waitForGoals(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, goalTimeout)
	defer cancel()
	for ctx.Err() == nil {
		hasGoals, err := readView(
			ctx,
			s.backend,
			func(view *round.View) (bool, error) { return view.State.Rebalance.HasGoals, nil },
		)
		if hasGoals || err != nil {
			return
		}
		time.Sleep(goalPollInterval)
	}
}

// parseStart returns 0 for the zero time, which means "at once".
func parseStart(start time.Time) (fleet.UnixMilli, error) { return parseOptionalTime("start", start) }

// parseOptionalTime returns 0 for the zero time. Its error names fieldName.
func parseOptionalTime(fieldName string, value time.Time) (fleet.UnixMilli, error) {
	if value.IsZero() {
		return 0, nil
	}
	if year := value.UTC().Year(); year < 2000 || year > 2200 {
		return 0, newFinalRefusal(client.CodeInvalid, "%s: year %d is outside [2000, 2200]", fieldName, year)
	}
	return fleet.UnixMilli(value.UnixMilli()), nil
}

func (s *Server) placeOrder(ctx context.Context, input *changeInput[client.OrderRequest]) (client.Change, error) {
	body := input.Body
	start, err := parseStart(body.Start)
	err = cmp.Or(err, s.checkSoldEnergyOption(body.TakesSoldEnergy))
	if err != nil {
		return client.Change{}, err
	}
	order := &fleet.OrderRequest{
		Region: body.Region, Power: body.Power, Duration: time.Duration(body.DurationMS) * time.Millisecond,
		Start: start, Source: body.Source, Sequence: body.Sequence, Price: parseTradePrice(body.PricePerMWh),
		TakesSoldEnergy: body.TakesSoldEnergy,
	}
	change, err := s.submitChange(ctx, fleet.Change{Key: input.Key, PlaceOrder: order})
	if err == nil {
		s.addOrderEstimate(ctx, &change)
	}
	return change, err
}

type cancelOrderInput struct {
	ChangeHeaders
	OrderPath
}

func (s *Server) cancelOrder(ctx context.Context, input *cancelOrderInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, CancelOrder: input.OrderID})
}
