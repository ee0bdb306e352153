#include "server/directory_monitor.h"

#include <condition_variable>
#include <system_error>

#include "base/error.h"
#include "base/log.h"

namespace chainps {
namespace {
/// Below the lifetime of a write error in DataDirectory, so that a lasting error is reported without gaps.
constexpr Duration kDirectoryCheckInterval = 250ms;
}  // namespace

void DirectoryMonitor::add_inherited_files(const DataDirectoryLock& directory, DurableFiles& files) {
  if (directory.get_disk_id() == DiskId{}) return;  // A start marker vouches only for the files of its own process.
  files.set_directory(directory.get_directory());
  const DataDirectoryOptions& options = directory.get_options();
  for (const std::string& name : options.file_names) files.add_file(options.path + "/" + name, 0);
}

DirectoryMonitor::DirectoryMonitor(DataDirectoryLock& directory, DurableFiles& files, NodeVisitor visit_nodes)
    : directory_(directory), files_(files), visit_nodes_(std::move(visit_nodes)) {
  try {
    thread_ = std::jthread(std::bind_front(&DirectoryMonitor::run_checks, this));
  } catch (const std::system_error& error) {
    write_warning("only syncs and the stop will check the data directory, because no thread starts: {}", error.what());
  }
}

void DirectoryMonitor::run_checks(const std::stop_token& stop_token) {
  std::condition_variable_any condition;
  std::unique_lock lock(mutex_);
  bool was_intact = true;
  while (!condition.wait_for(lock, stop_token, kDirectoryCheckInterval,
                             [&] { return is_stopping_ || stop_token.stop_requested(); })) {
    // One interval lets a removal or a move finish, which new files would disturb.
    const bool is_intact = is_directory_intact();
    if (!std::exchange(was_intact, is_intact) && !is_intact) try_restore_directory();
    if (!is_intact) continue;
    if (std::exchange(has_warned_, false))
      write_log("data directory {:?} is complete again", directory_.get_options().path);
    last_error_.clear();
  }
}

void DirectoryMonitor::begin_stop() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
}

bool DirectoryMonitor::verify_save() {
  const std::scoped_lock lock(mutex_);
  return is_directory_intact() || try_restore_directory();
}

bool DirectoryMonitor::is_directory_intact() const {
  return files_.list_missing_files().empty() && directory_.is_held() && directory_.has_identity();
}

bool DirectoryMonitor::try_restore_directory() {
  if (!std::exchange(has_warned_, true))
    write_warning("another program has deleted or replaced files in data directory {:?}",
                  directory_.get_options().path);
  Status status;
  try {
    return restore_directory();
  } catch (const Error& error) {
    status = error.get_status();
  } catch (const std::filesystem::filesystem_error& error) {
    status = {StatusCode::kIoError, error.what()};
  }
  if (is_durable()) {
    visit_nodes_([&](ServerNode& node) { node.record_write_error(status); });
  } else {
    log_new_error(status.message);
  }
  return false;
}

void DirectoryMonitor::log_new_error(const std::string& message) {
  if (std::exchange(last_error_, message) != message) write_warning("{}", message);
}

void DirectoryMonitor::restore_lock() {
  directory_.restore_lock();
  // The directory may be a backup, and the length of a configuration file does not show that it is old.
  for (const auto& entry : std::filesystem::directory_iterator(directory_.get_options().path)) {
    const std::string name = entry.path().filename();
    if (is_configuration_file(name)) files_.add_file(directory_.get_options().path + "/" + name, UINT64_MAX);
  }
}

bool DirectoryMonitor::restore_directory() {
  // A stop marker needs no start marker, and lets a rebuild notice which logs are missing.
  const bool needs_identity = is_durable() || !is_stopping_;
  files_.check_directory();
  if (needs_identity && !directory_.is_held()) restore_lock();
  std::set<std::string> irreplaceable_paths = files_.list_missing_files();
  visit_nodes_([&](ServerNode& node) { node.replace_missing_files(irreplaceable_paths); });
  // Only a replacement that is durable can make another file unnecessary.
  const std::set<std::string> missing_paths = files_.list_missing_files();
  if (!std::ranges::includes(irreplaceable_paths, missing_paths)) return false;
  if (!needs_identity) return true;

  std::set<std::string> needed_paths;
  visit_nodes_([&](const ServerNode& node) {
    for (const std::string& path : missing_paths) {
      const auto name = DataFileName::parse_text(std::string_view(path).substr(path.rfind('/') + 1));
      if (name && node.needs_file(*name)) needed_paths.insert(path);
    }
  });
  if (!needed_paths.empty()) {
    const Status status =
        make_status(StatusCode::kIoError, "{} was deleted, and a rebuild may need it until its range is repaired",
                    *needed_paths.begin());
    if (is_stopping_) throw_if_error(status);
    log_new_error(status.message);  // An eviction could prevent that repair.
    return false;
  }
  for (const std::string& path : missing_paths) files_.forget_file(path);
  if (!directory_.has_identity()) directory_.restore_identity();
  return true;
}

}  // namespace chainps
