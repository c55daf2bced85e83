package mutation

// authorityMutants break the rules of a replacement of the certificate authority.
var authorityMutants = []mutant{
	{
		"R7 node's certificate endorses a root",
		detector{"identity/auth", "TestSiteRefusesAReplacementThatItsRootHasNotEndorsed", "the node's own certificate"},
		[]replacement{{"identity/auth/replacement.go", "!hasKind(endorsement, kindAuthority) || ", ""}},
	},
	{
		"R7 site accepts the history of another root",
		detector{"identity/auth", "TestSiteRefusesAReplacementThatItsRootHasNotEndorsed", "error is expected"},
		[]replacement{{"identity/auth/adoption.go", "!offered.IsTrustedBy(c.anchors)", "false"}},
	},
	{
		"R7 site keeps the previous root",
		detector{"identity/auth", "TestNeighboringPhasesConnect", "still trusts the previous root"},
		[]replacement{{"identity/auth/credentials.go", "!hasKind(state.certificate.Leaf, kindSite)", "true"}},
	},
	{
		"R7 sites switch before every node is prepared",
		detector{"identity/enrollment", "TestSitesKeepThePreviousRootWhileANodeLacksTheNewOne", "error is expected"},
		[]replacement{{"center/authority/distributor.go", "return errors.Join(failures...)", "return errors.Join()"}},
	},
	{
		"R7 earlier controller counts as switched",
		detector{"identity/enrollment", "TestReplacementEndsTheTrustInARemovedNode", `pending sites \[\]`},
		[]replacement{{
			"center/api/authority.go", "if generation != 0 && ",
			"if generation != 0 && view.Records[index].Controller.IsKnown() && ",
		}},
	},
}
