#include "launcher/external_server.h"

#include <fcntl.h>

#include <cstdlib>
#include <system_error>
#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/text.h"
#include "base/time.h"
#include "launcher/cluster_directory.h"
#include "launcher/node_processes.h"
#include "launcher/recovery_backup.h"
#include "os/polling.h"

namespace chainps {
namespace {

constexpr Duration kNodePollInterval = 20ms;

/// Includes the nodes in another container.
bool has_live_node(const std::filesystem::path& data_directory, const ClusterRecord& record) try {
  if (std::ranges::any_of(record.nodes, is_running, &LocalNode::process)) return true;
  check_nodes_visible(data_directory, record);
  return false;
} catch (const Error& error) {
  return error.get_code() == StatusCode::kConflict;
}

}  // namespace

// Listeners look for the recovery backup beside the secret too.
ExternalServer::ExternalServer(const ClusterFile& cluster, std::function<bool()> is_interrupted)
    : data_directory_(cluster.secret_file.parent_path()),
      manager_address_(cluster.managers.front()),
      is_interrupted_(std::move(is_interrupted)) {}

std::optional<ClusterRecord> ExternalServer::try_read_record() const try {
  std::optional<ClusterRecord> record = ClusterRecord::read(data_directory_);
  if (!record || find_element(record->nodes, manager_address_, &LocalNode::address) == nullptr ||
      !is_at_original_path(data_directory_, *record)) {
    return std::nullopt;
  }
  clear_foreign_processes(data_directory_, *record);
  return record;
} catch (const std::exception& error) {
  write_warning("cannot read the record of the local cluster in {:?}: {}", data_directory_.native(), error.what());
  return std::nullopt;
}

void ExternalServer::prepare_directory(const std::filesystem::path& server_directory) {
  if (is_current_process_a_node(data_directory_)) return;
  std::optional<ClusterRecord> record = try_read_record();
  if (!record) return;
  // The record lists the entries of servers/. An existing one may hold replicas, so it stays usable.
  if (std::error_code error;
      !exists(server_directory, error) &&
      equivalent(server_directory.parent_path(), data_directory_ / kServersDirectoryName, error)) {
    check_path_encoding(server_directory.filename(), "the directory name from --name or --data-dir");
  }
  if (!link_external_server_directory(data_directory_, *record, server_directory)) return;
  cluster_directory_ = open_file(data_directory_, O_PATH);
  nodes_ = record->nodes;
  if (record->options.is_temporary || record->options.durability != Durability::kMemory) return;
  for (bool has_logged = false;; std::this_thread::sleep_for(kNodePollInterval)) {
    start_lock_ = lock_external_server_starts(data_directory_);
    record = try_read_record();
    if (!record) {
      throw_error(StatusCode::kConflict,
                  "the local cluster in {:?} has ended or moved; start this server again once 'chainps up' serves",
                  data_directory_.native());
    }
    if (has_live_node(data_directory_, *record)) break;
    start_lock_ = {};
    if (is_interrupted_()) throw_error(StatusCode::kCancelled, "the server was stopped before it had started");
    if (!std::exchange(has_logged, true))
      write_log("waiting for: chainps up --data-dir {}", quote_shell_word(data_directory_));
  }
  if (record->is_recovering) recovery_id_ = add_to_recovery_backup(data_directory_, server_directory);
}

bool ExternalServer::wait_for_recovery() {
  start_lock_ = {};
  for (; !recovery_id_.empty() && !is_interrupted_(); std::this_thread::sleep_for(kNodePollInterval)) {
    // In this order, because a recovery cannot succeed once its nodes have ended.
    const std::optional<ClusterRecord> record = try_read_record();
    const bool have_nodes_ended = record && !has_live_node(data_directory_, *record);
    if (!is_recovery_pending(data_directory_, recovery_id_)) break;
    if (!have_nodes_ended) continue;
    write_warning("the recovery of the local cluster was interrupted, so this server starts again");
    return false;
  }
  try {
    if (cluster_directory_) {
      replacement_monitor_ = start_polling_thread("read the record of the local cluster",
                                                  [this](const std::stop_token&) { exit_if_replaced(); });
    }
  } catch (const std::system_error& error) {
    write_warning("cannot monitor the record of the local cluster: {}", error.what());
  }
  return true;
}

// The managers of the next cluster have other addresses, so none tells this server to refuse its workers.
void ExternalServer::exit_if_replaced() {
  const std::optional<ClusterRecord> record =
      ClusterRecord::read(fmt::format("/proc/self/fd/{}", cluster_directory_.get()));
  if (!record) return;
  if (find_element(record->nodes, manager_address_, &LocalNode::address) != nullptr) {
    nodes_ = record->nodes;
  } else if (record->phase == ClusterPhase::kStarted && std::ranges::any_of(record->nodes, is_running_server) &&
             std::ranges::none_of(nodes_, is_running, &LocalNode::process)) {
    const std::string message = fmt::format(
        "chainps: the local cluster in {:?} has been replaced; start this server again to join the new one\n",
        data_directory_.native());
    std::fputs(message.c_str(), stderr);
    std::_Exit(EXIT_FAILURE);  // A save would write the replaced model to the directory of the new cluster.
  }
}

}  // namespace chainps
