# A checkpoint was destroyed after it was reported as saved

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** A resumed server's old abort deleted the manifest of the retry, and one command's clean-up deleted the range
  files of another.
- **Cause:** All attempts in a directory wrote, replaced and removed the same manifest name, and the clean-up removed every
  range file.
- **Fix:** Once every server has promised to keep its files (`kSeal`), the attempt is complete: all servers write the same
  manifest, and one that fails is left out instead of causing a retry. The manifest is created with link(2), so it is never
  replaced, and no attempt removes it. An attempt removes the files of others only after its own manifest is in place.
- **Cost:** One more round trip. An attempt that fails in its last step leaves its files. A file system without hard links
  has a short window between the check and the rename.
- **Test:** tests/simulation/scenarios/checkpoint_test.cc: `ALateAttemptNeitherReplacesNorRemovesAManifest`,
  `CompletesWithoutAServerThatFailsDuringPublication`
