# A UTC offset in the header was ignored

ID: inputs-12

A model tester of the file imports found that `Start (UTC+00:00)` was read as local time.

**Cause.** One pattern knew `UTC` without an offset, and nothing read any other zone.

**Fix.** `parseStatedZone` reads offsets and zone names in headings, titles and zone columns, for loads, prices and
schedules alike. An offset applies. A name must match the zone in use.

**Wrong guesses.** The first version refused MISO's own files, whose `EST` is a zone without an abbreviation.

**Test.** `TestLoadFollowsTheOffsetThatItStates` failed without the fix. The tester's script and its control pass.

**Cost.** A file that names another zone than its flag is refused.
