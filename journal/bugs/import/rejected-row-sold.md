# A rejected bid was sold

ID: clients6

- **Found by:** a model tester, once. Real processes confirmed it.
- **Symptom:** A schedule's row with the status `Rejected` became a sale, without a note.
- **Cause:** The reader ignored columns of text, unless they gave a direction.
- **Fix:** The file is refused, with the line and the column, if a row with a value has such a status in any column, a
  flag such as `Accepted` = `N`, or an unknown status beside a different one.
- **Test:** `TestRowThatMayNotBeSoldIsRefused` failed without the fix.
- **Rejected or left:** Skipping the row would guess. One unknown status in all rows, such as `Submitted`, still loads.
- **Cost:** A status column with several harmless but unknown values must be removed.
