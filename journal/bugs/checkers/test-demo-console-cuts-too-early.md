# The demo's console test failed once under load

`TestDemoConsoleInjectsFaults` failed in one of seven runs, at a load average near 70: the page never showed the silent
sites' power.

**Cause.** Inferred from the page's times, and not reproduced: the test cut the region off about a second after the
demo's order, so the step can have lapsed to no power.

**Fix.** The test waits until the fleet delivers the order and the region has a part in it. Its later assertions are
unchanged.

**Test.** It passed six runs afterwards.

**Cost.** It cost nothing measurable.
