#pragma once

#include "manager/restore.h"
#include "manager/restore_records.h"
#include "queue/queue_backup.h"

namespace chainps {

struct SubmittedRestore {
  Manifest manifest;
  ClusterOrigin origin;                      // Of the new cluster.
  bool lacks_servers = false;                // The new cluster waits for servers that do not run.
  std::string temporary_checkpoint;          // To remove once the restore has finished. May be empty.
  std::vector<QueueBackup> unstored_queues;  // To restore then, because they are too large for the follow-up.
};

/// Implements request_restore().
SubmittedRestore submit_restore(const ClusterFile& cluster, const RestoreOptions& options);

}  // namespace chainps
