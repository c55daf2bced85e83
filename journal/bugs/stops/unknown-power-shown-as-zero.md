# A limit showed 0 kW for sites without contact

Found by an independent tester (a model). A region discharged 2 MW in a cut.

The sum had only the sites in contact. The limit now counts the others, and the command line and the console show their
power as unknown, with its age. Shown by `TestLimitWorkflow`.

Cost: two more fields.
