# Thousands of open stops kept the leader busy

Found by an independent tester (a model). With 15,202 open stops, the leader used 0.87 cores without a request.

The alarm `stop_in_force` has a subject for each stop, and each evaluation compared two such lists in quadratic time.
`IntersectLists` is linear. The number of stops keeps its bound of 16 for each scope, because no stop may be refused.
The result is the same as before, so only `BenchmarkManySubjects` shows it. No cost.
