#include "server/data_directory_lock.h"

#include <charconv>

#include "base/error.h"
#include "base/log.h"
#include "os/random_id.h"

namespace chainps {
namespace {

constexpr const char* kIdFileName = "disk-id";
/// After a failure, a stop tries this often to move its save to the configured path.
constexpr Duration kMoveRetryInterval = 1s;

DiskId read_directory_id(const LockedDirectory& directory) {
  const Buffer content = directory.read_file(kIdFileName);
  const auto* text = reinterpret_cast<const char*>(content.data());
  uint64_t id = 0;
  std::from_chars(text, text + content.size(), id, 16);
  if (id != 0) return DiskId{id};
  throw_error(StatusCode::kDataLoss, "'{}' does not hold a hexadecimal disk id",
              (directory.get_path() / kIdFileName).native());
}

DiskId read_or_create_directory_id(LockedDirectory& directory) {
  if (!directory.has_file(kIdFileName)) {
    const std::string text = fmt::format("{:016x}\n", generate_random_id());
    directory.replace_file(kIdFileName, std::as_bytes(std::span(text)));
  }
  directory.require_file(kIdFileName);
  return read_directory_id(directory);
}

std::filesystem::path resolve_links(const std::filesystem::path& path) {
  std::error_code error;
  return weakly_canonical(absolute(path / "", error), error) / "";
}

}  // namespace

DataDirectoryLock::DataDirectoryLock(const std::filesystem::path& path, Durability durability, ServerId server)
    : server_(server), options_{.path = path}, directory_(std::make_shared<LockedDirectory>(path)) {
  const auto read_content = [this](const std::filesystem::path& file) {
    return directory_->read_file(file.filename());
  };
  resolved_path_ = resolve_links(path);
  for (const std::string& name : directory_->list_files())
    name.ends_with(kTemporaryFileExtension) ? directory_->remove_file(name) : options_.file_names.push_back(name);
  options_.read_stop_markers(read_content);
  id_ = read_or_create_directory_id(*directory_);
  if (durability == Durability::kMemory) {
    const std::string marker_name = DataFileName::make_start_marker(server).format_text();
    directory_->replace_file(marker_name, {});
    directory_->require_file(marker_name);
    if (!options_.has_cluster_files()) return;
  }
  configuration_ = load_configuration(options_, read_content);
}

std::shared_ptr<LockedDirectory> DataDirectoryLock::get_directory() const {
  const std::scoped_lock lock(mutex_);
  return directory_;
}

bool DataDirectoryLock::is_replaced() const {
  if (directory_->is_at_path(options_.path)) return false;
  std::error_code error;
  return std::filesystem::exists(options_.path, error) || resolve_links(options_.path) != resolved_path_;
}

bool DataDirectoryLock::prepare_save() {
  const bool is_intact = directory_->has_all_files();
  if (is_intact && (!is_replaced() || TimePoint::clock::now() < next_move_time_)) return false;
  std::shared_ptr<LockedDirectory> directory;
  try {
    directory = open_save_directory(is_intact);
  } catch (const Error& error) {
    if (!is_intact) throw;
    write_warning("the save stays in the directory that was at {:?}: {}", options_.path, error.what());
    next_move_time_ = TimePoint::clock::now() + kMoveRetryInterval;
    return false;
  }
  write_warning("data directory {:?} has {}, so all replicas are written there from memory", options_.path,
                is_intact ? "been replaced" : "lost files");
  const std::scoped_lock lock(mutex_);
  directory_ = std::move(directory);
  resolved_path_ = resolve_links(options_.path);
  return true;
}

std::shared_ptr<LockedDirectory> DataDirectoryLock::open_save_directory(bool is_intact) {
  if (directory_->is_at_path(options_.path)) directory_->unlock();
  auto directory = std::make_shared<LockedDirectory>(options_.path);
  // The save would overwrite the other server's stored map.
  if (directory->has_file(kIdFileName) && read_directory_id(*directory) != id_)
    throw_error(StatusCode::kConflict, "{:?} is now the data directory of another server", options_.path);
  if (is_intact) copy_stored_files(*directory);
  // An emptied directory gets a new id and no start marker, because each would claim files that it lacks: those of
  // earlier processes, and the logs of this one. Only the stop marker then tells the next process what it has.
  id_ = read_or_create_directory_id(*directory);
  return directory;
}

void DataDirectoryLock::copy_stored_files(LockedDirectory& destination) const {
  std::vector<std::string> data_names;
  std::vector<std::string> marker_names;
  for (const std::string& text : directory_->list_files()) {
    const auto name = DataFileName::parse_text(text);
    if (!name) {
      if (text.starts_with(kConfigurationPrefix) && !text.ends_with(kTemporaryFileExtension))
        data_names.push_back(text);
    } else if (name->server != server_ || name->kind == DataFileKind::kJoinerLog) {
      (name->is_marker() ? marker_names : data_names).push_back(text);
    }
  }
  // The markers and the id vouch for the other files, so they come last.
  marker_names.emplace_back(kIdFileName);
  for (const auto& names : {data_names, marker_names}) {
    for (const std::string& name : names) destination.copy_file(*directory_, name);
  }
}

}  // namespace chainps
