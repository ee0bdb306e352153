#include "runtime/virtual_disk.h"

#include <algorithm>
#include <set>

#include "base/error.h"

namespace chainps::simulation {

VirtualDisk::Image VirtualDisk::take_image() const {
  Image image{.id = id};
  for (const auto& [path, file] : files) {
    if (file->is_name_synced) (image.files[path] = *file).content.resize(file->synced_bytes);
  }
  return image;
}

void VirtualDisk::restore_image(const Image& image) {
  id = image.id;
  files.clear();
  for (const auto& [path, file] : image.files) files[path] = std::make_shared<File>(file);
}

void VirtualDisk::lose_power(Random& random) {
  std::erase_if(files, [&](const auto& entry) { return !entry.second->is_name_synced && random.draw_boolean(); });
  for (const auto& [path, file] : files) {
    std::vector<std::byte>& content = file->content;
    content.resize(random.draw_integer(file->synced_bytes, content.size()));
    if (content.size() > file->synced_bytes && random.draw_boolean()) {
      content[random.draw_integer(file->synced_bytes, content.size() - 1)] = std::byte{0};
    }
    file->synced_bytes = content.size();
    file->is_name_synced = true;
  }
}

void VirtualDisk::resume_operations() {
  is_hung = false;
  for (const Task& operation : std::exchange(hung_operations, {})) operation();
}

void VirtualDisk::end_faults() {
  capacity_bytes = SIZE_MAX;
  added_latency = {};
  resume_operations();
}

size_t VirtualDisk::count_used_bytes() const {
  size_t byte_count = 0;
  for (const auto& [path, file] : files) byte_count += file->content.size();
  return byte_count;
}

class VirtualFileSystem::Output final : public OutputFile {
 public:
  Output(VirtualFileSystem& parent, std::string path) : parent_(parent), path_(std::move(path)) {
    schedule_operation([this] {
      if (parent_.disk_.files.try_emplace(path_, file_).second) return;
      *status_ = make_status(StatusCode::kIoError, "cannot open {}: File exists", path_);
    });
  }

  void append_bytes(Buffer bytes) override {
    queued_bytes_ += bytes.size();
    schedule_operation([this, bytes = std::move(bytes)] {
      queued_bytes_ -= bytes.size();
      if (status_->is_ok()) *status_ = parent_.check_capacity(path_, bytes.size());
      if (status_->is_ok()) file_->content.insert(file_->content.end(), bytes.data(), bytes.data() + bytes.size());
    });
  }

  void sync_bytes(std::function<void(const Status&)> callback) override {
    schedule_operation([this, callback = std::move(callback)] {
      if (status_->is_ok()) {
        file_->synced_bytes = file_->content.size();
        file_->is_name_synced = true;
      }
      callback(Status(*status_));  // A copy, because the callback may destroy this object.
    });
  }

  [[nodiscard]] size_t get_queued_bytes() const override { return queued_bytes_; }

 private:
  void schedule_operation(Task operation) {
    parent_.schedule_operation(path_, [lifetime = std::weak_ptr(status_), operation = std::move(operation)] {
      if (!lifetime.expired()) operation();
    });
  }

  VirtualFileSystem& parent_;
  std::string path_;
  std::shared_ptr<VirtualDisk::File> file_ = std::make_shared<VirtualDisk::File>();
  std::shared_ptr<Status> status_ = std::make_shared<Status>();
  size_t queued_bytes_ = 0;
};

class VirtualFileSystem::Input final : public InputFile {
 public:
  Input(VirtualFileSystem& parent, std::string path) : parent_(parent), path_(std::move(path)) {}

  void read_bytes(std::function<void(const Status&, Buffer)> callback) override {
    parent_.schedule_operation(path_, [this, lifetime = std::weak_ptr(offset_), callback = std::move(callback)] {
      if (lifetime.expired()) return;
      if (!file_ && parent_.disk_.files.contains(path_)) file_ = parent_.disk_.files.at(path_);
      if (!file_) return callback(make_status(StatusCode::kNotFound, "cannot open {}: No such file", path_), {});
      const size_t byte_limit = parent_.scheduler_.get_random().draw_integer(1, 64 * kKiB);
      const auto bytes =
          std::span(file_->content).subspan(*offset_, std::min(byte_limit, file_->content.size() - *offset_));
      *offset_ += bytes.size();
      callback({}, Buffer::copy_from(bytes));
    });
  }

 private:
  VirtualFileSystem& parent_;
  std::string path_;
  std::shared_ptr<VirtualDisk::File> file_;
  std::shared_ptr<size_t> offset_ = std::make_shared<size_t>();
};

void VirtualFileSystem::schedule_operation(const std::string& path, Task operation) {
  const TimePoint now = scheduler_.get_time();
  TimePoint& time = last_operation_times_[path];
  time = std::max(
      time, now + disk_.added_latency + scheduler_.get_random().draw_duration(disk_.min_latency, disk_.max_latency));
  scheduler_.schedule_task(time - now, [this, operation = std::move(operation)] {
    if (!disk_.is_hung) return loop_.post_task(operation);
    disk_.hung_operations.emplace_back([this, operation] { loop_.post_task(operation); });
  });
}

Status VirtualFileSystem::check_capacity(const std::string& path, size_t byte_count) const {
  if (disk_.capacity_bytes == SIZE_MAX || disk_.count_used_bytes() + byte_count <= disk_.capacity_bytes) return {};
  disk_.has_refused_write = true;
  return make_status(StatusCode::kIoError, "cannot write {}: No space left on device", path);
}

std::unique_ptr<OutputFile> VirtualFileSystem::create_file(const std::string& path) {
  return std::make_unique<Output>(*this, path);
}

std::unique_ptr<InputFile> VirtualFileSystem::open_file(const std::string& path) {
  return std::make_unique<Input>(*this, path);
}

Status VirtualFileSystem::write_file(const std::string& path, const Buffer& content) {
  Status status = check_capacity(path, content.size());
  const VirtualDisk::File file{{content.data(), content.data() + content.size()}, content.size(), true};
  if (status.is_ok()) disk_.files[path] = std::make_shared<VirtualDisk::File>(file);
  return status;
}

void VirtualFileSystem::replace_file(const std::string& path, Buffer content,
                                     std::function<void(const Status&)> callback) {
  schedule_operation(path, [this, path, content = std::move(content), callback = std::move(callback)] {
    callback(write_file(path, content));
  });
}

void VirtualFileSystem::publish_file(const std::string& path, Buffer content,
                                     std::function<void(const Status&)> callback) {
  schedule_operation(path, [this, path, content = std::move(content), callback = std::move(callback)] {
    const auto found = disk_.files.find(path);
    if (found == disk_.files.end()) return callback(write_file(path, content));
    const bool is_equal = std::ranges::equal(found->second->content, content.get_bytes());
    callback(is_equal ? Status{} : make_status(StatusCode::kConflict, "{:?} already exists", path));
  });
}

void VirtualFileSystem::remove_file(const std::string& path) {
  schedule_operation(path, [this, path] { disk_.files.erase(path); });
}

void VirtualFileSystem::list_directory(const std::string& path,
                                       std::function<void(const Status&, std::vector<std::string>)> callback) {
  schedule_operation(path, [this, prefix = path + "/", callback = std::move(callback)] {
    std::set<std::string> names;
    for (const auto& [file_path, file] : disk_.files) {
      if (!file_path.starts_with(prefix)) continue;
      const std::string relative_path = file_path.substr(prefix.size());
      names.insert(relative_path.substr(0, relative_path.find('/')));
    }
    callback({}, {names.begin(), names.end()});
  });
}

}  // namespace chainps::simulation
