# A power loss that took etcd undid acknowledged table creations

- **Found by** independent, model-run checks of the documentation and of recovery.
- **Symptom.** Tables whose creation and first push were acknowledged did not exist afterwards.
- **Cause.** A manager answered as soon as it had sent the change to the servers, which stored it up to 50 ms later.
- **Fix.** Servers store a change at once and report it in a heartbeat. A manager holds every table response, those of reads included,
  until as many available servers as a range has replicas have done so (`CatalogReplies`).
- **Cost.** A creation or drop takes a round trip to the servers, and with disk durability a synced write of the whole catalog.
- **Test.** `Catalog.AnAnsweredCreationSurvivesAPowerLossThatWipesTheStore`.
