# Web console

The console must build without Node.js, open in one click from the demo, stay quick at 100,000 sites, and never show
old data as fresh. All timings are from a shared 32-core machine with a load average of 97 or more.

## Getting a browser in

Nodes use a private CA, so a browser that opens one shows a certificate warning. A page served by one node also loses its
data when that node dies, and the demo invites the user to kill the leader. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Accept the certificate warning | Not one click, and it teaches a bad habit |
| A plain HTTP listener on nodes | Adds an unsafe switch to production code |
| Failover in the browser, with CORS | Needs trust in every node, a wider policy, and a second copy of the client's retry logic |
| A loopback proxy without a token | Any local user or web page could place orders |
| A loopback proxy on the Go client, with a random session token in the URL fragment | Chosen |

The token travels in a header and not a cookie, because cookies are shared by all ports of 127.0.0.1. The same proxy is
`zephra console`. The fault routes are a handler that only the demo passes to it.

## No framework

Preact and uPlot were considered, not built. Without npm in the build they would be minified copies in the repository.
The console needs a DOM patch function (30 lines) and a line chart (100). Patching matters: replacing a table every second
would drop focus, selections and clicks in progress. The site table is paged by the API, so the browser holds 50 rows.

## Ages

An age is the server's staleness, plus the time since the request was sent, plus one render interval, rounded up.
Counting from the response would omit its transfer time. The elapsed time is the larger of the monotonic and wall clock
differences, since the first can stop during suspend and the second can step back. The cost is that healthy readings
show 3 to 5 s.

## Chart history

Each voter samples its own view every 2 s and keeps 1,800 samples. Replicating them was rejected without a trial: they are
a convenience, and the standby report is the durable record. A voter without a quorum records nothing, so a chart shows a
gap instead of a flat line. The page asks only for samples after its newest, and so keeps its history across a failover.

## The largest gap was not the fleet's size

The guess was that the site table would be the slow page. In the first run a page load took 250 to 366 ms at 4,000 sites
and 223 to 394 ms at 100,000, and a search 36 to 65 ms. So the fixed cost dominated, part of which was fetching 15 modules
in dependency order on every load. Four variants ran alternately on the fleet page with 120 sites; each figure is the
median and range of nine loads after the first, in ms.

| Variant | No delay | 50 ms added to each asset request | First load at 50 ms (one run) |
| --- | --- | --- | --- |
| No caching | 393 (253 to 1,989) | 614 (524 to 743) | 773 |
| `modulepreload` headers | 440 (249 to 1,428) | 568 (446 to 722) | 552 |
| Immutable caching | 401 (252 to 3,129) | 415 (323 to 711) | 717 |
| Both | 465 (237 to 1,158) | 417 (302 to 463) | 699 |

On loopback the differences are noise. With delay, caching saves 200 ms and preloading adds nothing to it. Caching under a
content hash was kept. The slowest single step was the first savings report at 100,000 sites (603 ms), which is a
separate request and does not hold up the page.

A second run, with three more pages, slowed abruptly in the last repetition at 40,000 sites and stayed slow: page loads took
0.6 to 3.0 s. The load average rose from 97 to 232 meanwhile, and a second 4,000-site demo was running. That run had no control,
so the cause is not proven. The third run added the sign-in page, which sends no API request: it took 261 to 440 ms, and the
same pages 279 to 749 ms at all sizes. The documented figures pool both runs.

## What the screenshots found

- During a cut of 120 of 400 sites, delivered power stayed at 15.25 of 24 MW after the leases ended, and the API blamed a
  regional order that did not exist. Dispatch counted the discharge with which sites in fallback hold their demand limits;
  the API had its own, older rule and counted zero. Both now call `View.PredictPower`.
- One minute into the demo, savings showed 49,243, and 61,466 seven seconds later: a whole month's demand charge was
  credited from the first interval. It now accrues over the month.

## Development

`internal/center/web/assets` holds plain ES modules, with no build step. `make lint-console` checks their JSDoc types with `tsc`,
and is the only target that needs Node.js. The content security policy forbids inline code and every DOM call that parses HTML.

`make test` drives the console in Chromium or Chrome, and skips those tests if `PATH` has neither. No other browser is tested.
