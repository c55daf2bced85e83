package mutation

// expectClaimFailure returns the check of energy over hours as a detector.
func expectClaimFailure(kind string) detector {
	return detector{"simulation/claimcheck", "TestFirstSeeds", `seed \d+: ` + kind + `: .*Wh`}
}

// claimMutants break the planning of energy over time.
var claimMutants = []mutant{
	{"D4 a schedule is accepted although it does not fit", expectClaimFailure("sale_short"), []replacement{{
		"control/round/sales.go", "admission.Revision = revision",
		"admission.Revision, admission.Refusal = revision, nil",
	}}},
	{"D4 a short schedule is never at risk", expectClaimFailure("sale_risk_unreported"), []replacement{
		{"control/round/risks.go", "command.SetsRisks, command.Risks = true, risks", ""},
	}},
	{"D4 a schedule that lacks power counts as delivered", expectClaimFailure("sale_overcredited"), []replacement{
		{"control/position/delivery.go", "missing := sum.due - power", "missing := 0 * power"},
	}},
	{"D1 a raise charges against orders only at its deadline", expectClaimFailure("raise_late"), []replacement{{
		"control/round/raises.go", "remaining <= fleet.ForcedChargeMargin || isUrgent",
		"remaining <= 0 && (isUrgent || true)",
	}}},
}
