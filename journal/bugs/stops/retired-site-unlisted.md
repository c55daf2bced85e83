# A stop was enforced beside a retired site that still ran

Found by the project's own documents, as a known limit. The site left the list when its setpoints ended, although it
still shaved peaks and recharged.

Stops and limits had different rules for it. Both now keep it until an operator releases it, unless it had confirmed
being out of service. Shown by `TestStopListsARetiredSiteUntilItIsReleased` and
`TestSiteThatIsRetiredOutOfServiceDelaysNoStopOrLimit`.

Cost: each site that was retired in service, or by an earlier release, needs one `limits release`.
