#pragma once

#include <boost/asio/thread_pool.hpp>

#include <map>
#include <memory>
#include <optional>

#include "checkpoint/restore_shares.h"
#include "net/cluster_file.h"

namespace chainps {

/// Verifies or loads shares of checkpoints on background threads, which it starts for the first request. Each server
/// has one. So does the `restore` command, for the files that only its machine has.
class ShareWorker {
 public:
  ShareWorker(ClusterFile cluster, size_t thread_count) : cluster_(std::move(cluster)), thread_count_(thread_count) {}
  /// Cancels the jobs, and waits for the reads in progress.
  ~ShareWorker();
  ShareWorker(const ShareWorker&) = delete;
  ShareWorker& operator=(const ShareWorker&) = delete;

  /// Does not block. Loading begins once `map` is that of the request's target cluster. Call it from one thread.
  ShareResponse answer_request(const ShareRequest& request, const ClusterMap& map);

 private:
  class Job;

  ClusterFile cluster_;
  size_t thread_count_;
  std::map<uint64_t, std::shared_ptr<Job>> jobs_;
  std::optional<boost::asio::thread_pool> threads_;
};

}  // namespace chainps
