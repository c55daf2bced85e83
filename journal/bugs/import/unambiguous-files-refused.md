# Seven unambiguous layouts are refused, and one price is misread (open)

ID: fixes20b-4

- **Found by:** a model tester.
- **Symptom:** The importer refuses `Date` beside `Interval kWh`, `Weekend` or `tariff_period`; a day-ahead volume whose unit has
  no brackets; `Timestamp (UTC)` beside `Delivery hour ending`; and `Spot price` beside `Price cap` with `--real-time`.
  A flag that names the column avoids it. `--real-time` also saves `Day-ahead price` beside `SBP (£/MWh)`.
- **Cause:** The checks for competing columns match parts of headings, compare an end with a start, and do not know `SBP`.
- **Attempt:** None. The last change to these patterns, 874a6b33, caused two of the refusals, and a looser one can turn a
  refusal into a wrong price.
- **Tests:** `TestKnownIssueUnambiguousLayoutsAreRefused`, `TestKnownIssueDayAheadPriceIsReadAsRealTimeBesideAnAbbreviation`.
