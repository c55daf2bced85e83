package siteimport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
)

const header = "site_id,region,capacity_kwh,rated_power_kw,maker_minimum_kwh,client_reserve_percent\n"

// equivalentFiles all describe the same site.
var equivalentFiles = []string{
	header + "007,north,1200.5,250,30,20",
	header + `007,north,"1,200.50",0.25 MW,30000Wh,240.1 kWh,,`,
	"\ufeffSite list;;\r\n\r\nRegion;Site ID;Notes;Capacity (kWh);Power [kW];Maker's minimum (kWh);Client reserve (%)\r\nnorth; 007 ;x;1.200,5;250;30;20 %\r\n;;;\r\n",
	"ID\tREGION\tCapacity\tRated power\tMaker minimum\tBackup reserve\n007\tnorth\t1.2005MWh\t250kW\t30kWh\t20%\n",
}

// invalidFiles maps each file to a pattern for its error.
var invalidFiles = map[string]string{
	"":                       "no rows",
	"a,north,600,250,30,20":  "no header row",
	header:                   "0 rows below",
	"id,region,capacity_kwh": "row 1: .* rated_power_kw",
	"capacity_wh," + header:  "row 1: column A .* and column D ",

	"id,region,capacity,power,maker_minimum,client_reserve\na,n,600,1kW,0%,0%": "^row 2, column C .*no valid unit[^\n]*$",

	header + "a,n,600,250,30,20\n\na,n,600,250,30,20":    `^row 4, column A \("site_id"\): site "a" is also in row 2$`,
	"a,n,600,250,30,20\n" + header + "z,n,600,250,30,20": "^row 1 holds a site, but is above the header in row 2",
	header + "1.2E+11,n,600,250,30,20":                   "row 2, column A ",
	header + "a,,600,250,30,20":                          "row 2, column B ",
	header + "a,n,1.200,250,30,20":                       "row 2, column C .*decimals or thousands",
	header + `a,n,"1,200",250,30,20`:                     "row 2, column C .*decimals or thousands",
	header + "a,n,1e300,250,30,20":                       "row 2, column C .*outside",
	header + "a,n,NaN,250,30,20":                         "row 2, column C .*not a number",
	header + "a,n,600,250 kWh,30,20":                     "row 2, column D .*no valid unit",
	header + "a,n,600,250,-30,20":                        "row 2, column E .*outside",
	header + "a,n,600,250,30":                            "row 2, column F .*empty",
	header + "a,n,600,250,30,0.2":                        "row 2, column F .*fraction",
	header + "a,n,600,250,30,100":                        "row 2, column F .*exceeds the usable",
	header + "a,n,600,5,250,30,20":                       "row 2, column G: .*beyond the header",
}

func TestSpreadsheetFormsGiveTheSameSite(t *testing.T) {
	expected := client.SiteSpec{
		ID:            "007",
		Region:        "north",
		Capacity:      1_200_500,
		RatedPower:    250_000,
		MakerMinimum:  30_000,
		ClientReserve: 240_100,
	}
	for _, text := range equivalentFiles {
		file, err := ParseFile([]byte(text))
		require.NoError(t, err, text)
		require.Equal(t, []client.SiteSpec{expected}, file.Sites, text)
	}
}

func TestTermsAreReadAndOtherColumnsAreNamed(t *testing.T) {
	const termsHeader = "Notes,Tariff,Time zone,Import limit,Export limit (kW),Efficiency,Wear per kWh," + header
	file, err := ParseFile([]byte(termsHeader + "x,office,Asia/Tokyo,none,0,95%,0.03,a,n,9,1,0,0\n,,,,,,,b,n,9,1,0,0"))
	require.NoError(t, err)
	require.Equal(t, []client.TermsUpdate{{
		SiteIDs: []string{"a"}, Tariff: new("office"), TimeZone: new("Asia/Tokyo"), ImportLimit: new(client.NoLimit),
		ExportLimit: new(client.Watts(0)), Efficiency: new(0.95), WearPerKWh: new(0.03),
	}}, file.Terms)
	require.Equal(t, []string{`column A ("Notes") is ignored`}, file.Warnings)
	require.Regexp(t, `row 2, column B .*"office" does not exist`, file.CheckConflicts(fleet.NewState()))
	for cells, pattern := range map[string]string{
		",office,,,,,": "column B .*time_zone", ",,Pacific,,,,": "column C .*IANA",
		",,,80,,,": "column D .*no valid unit",
		",,,,-1,,": "column E .*outside", ",,,,,95,": "column F .*0.5 to 1", ",,,,,,2 ct": "column G .*not a number",
	} {
		_, err := ParseFile([]byte(termsHeader + cells + ",a,n,9,1,0,0"))
		require.Regexp(t, pattern, err)
	}
}

func TestErrorsNameRowAndColumn(t *testing.T) {
	for text, pattern := range invalidFiles {
		_, err := ParseFile([]byte(text))
		require.Regexp(t, pattern, fmt.Sprint(err), text)
	}
}

func TestRegionWithTwoSpellingsIsRefused(t *testing.T) {
	file, err := ParseFile([]byte(header + "a,North,9,1,0,0\nb,south,9,1,0,0\nc,south.,9,1,0,0"))
	require.NoError(t, err)
	require.Regexp(
		t,
		`^row 2, column B .*"north".*\nrow 4, column B .*"south"`,
		file.CheckConflicts(&fleet.State{Regions: []string{"north"}}),
	)
}

func TestLimits(t *testing.T) {
	errorsByRowCount := map[int]string{
		31:               "and 10 more errors",
		maxSiteCount + 1: "expected 1 to 100000",
		maxLineCount:     "exceeds the limit",
	}
	for rowCount, expected := range errorsByRowCount {
		_, err := ParseFile([]byte(header + strings.Repeat("a,n,9,1,0,0\n", rowCount)))
		require.ErrorContains(t, err, expected)
	}
	data := []byte(header)
	for index := range fleet.MaxRegionCount + 1 {
		data = fmt.Appendf(data, "s%d,r%[1]d,9,1,0,0\n", index)
	}
	file, err := ParseFile(data)
	require.NoError(t, err)
	require.ErrorContains(t, file.CheckConflicts(fleet.NewState()), "row 258, column B")
}

// FuzzParseFile checks that the state machine saves every file that a dry run accepts.
func FuzzParseFile(f *testing.F) {
	for _, text := range equivalentFiles {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := ParseFile(data)
		if err != nil || file.CheckConflicts(fleet.NewState()) != nil {
			return
		}
		var request fleet.Request
		for _, site := range file.Sites {
			require.GreaterOrEqual(t, int64(min(site.MakerMinimum, site.ClientReserve)), int64(0))
			request.Change.AddSites = append(request.Change.AddSites, fleet.SiteDefinition{
				ID:            site.ID,
				Region:        site.Region,
				Capacity:      site.Capacity,
				MakerMinimum:  site.MakerMinimum,
				ClientReserve: site.ClientReserve,
			})
		}
		require.Nil(
			t,
			fleet.NewState().Apply(1, 1, &fleet.Command{Requests: []fleet.Request{request}}).Results[0].Refusal,
		)
	})
}
