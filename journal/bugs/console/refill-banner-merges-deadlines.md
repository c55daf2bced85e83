# The console gave the first refill deadline the energy of all calls

ID: console-21

- **Found:** A model tester placed two calls with different refill times.
- **Cause:** The banner showed `missing_wh` beside the earliest deadline, and never compared that with the time.
- **Fix:** It shows `due_wh` there, and turns critical once that is overdue.
- **Tests:** `TestRefillBannerNamesThePartThatIsDueOrOverdue`.
- **Cost:** None.
