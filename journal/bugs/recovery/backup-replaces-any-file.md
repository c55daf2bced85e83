# `cluster backup` replaced any file

- **Found by** an independent tester (a model).
- **Symptom:** A mistyped name destroyed a profile without a message.
- **Cause:** The verified backup was renamed over its path unchecked.
- **Fix:** `backup.SaveFile` replaces only an empty file or a backup of the same cluster. It checks before and after
  the transfer.
- **Test:** `TestBackupRefusesToReplaceAnotherFile`, `TestSaveFileReplacesOnlyABackupOfTheSameCluster`.
- **Cost:** A backup whose manifest is unreadable must be removed by hand. A backup of another cluster is refused only
  after the transfer.
