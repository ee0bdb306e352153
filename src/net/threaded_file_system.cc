#include "net/threaded_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "os/direct_file.h"

namespace chainps {
namespace {

Status catch_file_error(const std::function<void()>& operation) {
  try {
    operation();
    return {};
  } catch (const Error& error) {
    return error.get_status();
  } catch (const std::filesystem::filesystem_error& error) {
    return {StatusCode::kIoError, error.what()};
  }
}

void check_free_space(const std::string& path, size_t byte_count, const SpaceReservation* reservation) {
  // etcd allocates its log in files of 64 MB, and three members may share the disk.
  constexpr uint64_t kMaxReservedBytes = 256 * kMiB;
  const std::filesystem::space_info space = std::filesystem::space(path);
  uint64_t reserved_bytes = std::min<uint64_t>(kMaxReservedBytes, space.capacity / 20);
  if (struct stat status{};
      reservation != nullptr && stat(path.c_str(), &status) == 0 && status.st_dev == reservation->get_device())
    reserved_bytes += reservation->get_byte_count();
  if (space.capacity == 0 || space.available >= reserved_bytes + byte_count) return;
  throw_error(StatusCode::kIoError,
              "cannot write {}: No space left on device, apart from {} bytes that are kept for other files, such as "
              "the save of a stop",
              path, reserved_bytes);
}

void write_content(decltype(write_file_atomically)* write_file, const std::string& path, const Buffer& content) {
  create_parent_directories(path);
  write_file(path, {reinterpret_cast<const char*>(content.data()), content.size()}, kPrivateFileMode);
}

std::string get_file_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

class ThreadedFileSystem::Output final : public OutputFile {
 public:
  Output(ThreadedFileSystem& parent, std::string path) : parent_(parent), path_(std::move(path)) {
    parent_.submit_job(path_, [&parent, state = state_, directory = parent_.find_directory(), path = path_] {
      parent.prepare_write(0);
      state->run_unless_failed(
          [&] { directory ? state->file.emplace(directory, get_file_name(path)) : state->file.emplace(path); });
    });
  }

  ~Output() override {
    state_->is_closed = true;
    parent_.submit_job(path_, [state = state_] { state->file.reset(); });
  }

  void leave_free_space() override { leaves_free_space_ = true; }

  void take_reserved_space(uint64_t byte_count) override {
    if (const SpaceReservation* reservation = parent_.reservation_)
      parent_.submit_job(path_, [=] { reservation->get_holder().release_bytes(byte_count); });
  }

  void make_volatile() override {
    parent_.submit_job(path_, [state = state_] { state->run_unless_failed([&] { state->file->make_volatile(); }); });
  }

  void append_bytes(Buffer bytes) override {
    batch_bytes_ += bytes.size();
    if (bytes.size() <= Buffer::kBlockBytes / 2) bytes = copy_to_own_block(bytes);
    if (batch_.empty() || !batch_.back().try_append(bytes)) batch_.push_back(std::move(bytes));
    if (batch_bytes_ >= kMaxBatchBytes) submit_batch();
  }

  void sync_bytes(std::function<void(const Status&)> callback) override {
    submit_batch();
    parent_.submit_job(
        path_,
        [&parent = parent_, state = state_] {
          state->run_unless_failed([&] {
            parent.prepare_write(0);
            state->file->sync_file();
          });
          throw_if_error(state->status);
          if (!state->is_closed) state->free_bytes = state->file->get_free_bytes();
        },
        [state = state_, callback = std::move(callback)](const Status& status) {
          if (!state->is_closed) callback(status);
        });
  }

  [[nodiscard]] size_t get_queued_bytes() const override { return state_->queued_bytes; }
  [[nodiscard]] uint64_t get_free_bytes() const override { return parent_.subtract_reservation(state_->free_bytes); }

 private:
  static constexpr size_t kMaxBatchBytes = 512 * kKiB;

  struct State {
    void run_unless_failed(const std::function<void()>& operation) {
      if (status.is_ok() && !is_closed) status = catch_file_error(operation);
    }

    std::atomic<bool> is_closed = false;
    std::atomic<size_t> queued_bytes = 0;
    std::atomic<uint64_t> free_bytes = UINT64_MAX;
    // Only jobs use these.
    std::optional<DirectFile> file;
    Status status;
  };

  // A small slice would pin its whole receive block, with the frames of all other ranges, until the disk has taken it.
  Buffer copy_to_own_block(const Buffer& bytes) {
    if (free_space_.size() < bytes.size()) free_space_ = Buffer::allocate(Buffer::kBlockBytes);
    Buffer copy = free_space_.slice(0, bytes.size());
    free_space_.remove_prefix(bytes.size());
    std::ranges::copy(bytes.get_bytes(), copy.data());
    return copy;
  }

  void submit_batch() {
    if (batch_.empty()) return;
    const size_t byte_count = std::exchange(batch_bytes_, 0);
    state_->queued_bytes += byte_count;
    if (leaves_free_space_) {
      parent_.submit_job(path_, [reservation = parent_.reservation_, state = state_, path = path_, byte_count] {
        state->run_unless_failed([&] { check_free_space(path, byte_count, reservation); });
      });
    }
    parent_.submit_job(path_, [&parent = parent_, state = state_, batch = std::exchange(batch_, {}), byte_count] {
      state->run_unless_failed([&] {
        parent.prepare_write(byte_count);
        state->file->append_buffers(batch);
      });
      state->queued_bytes -= byte_count;
    });
  }

  ThreadedFileSystem& parent_;
  std::string path_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  std::vector<Buffer> batch_;
  size_t batch_bytes_ = 0;
  Buffer free_space_;
  bool leaves_free_space_ = false;
};

class ThreadedFileSystem::Input final : public InputFile {
 public:
  Input(ThreadedFileSystem& parent, std::string path) : parent_(parent), path_(std::move(path)) {}

  ~Input() override {
    state_->is_closed = true;
    parent_.submit_job(path_, [state = state_] { state->file = {}; });
  }

  void read_bytes(std::function<void(const Status&, Buffer)> callback) override {
    const auto bytes = std::make_shared<Buffer>();
    parent_.submit_job(
        path_,
        [state = state_, directory = parent_.find_directory(), path = path_, bytes] {
          // Invariant: a peer that names a checkpoint's file reaches no other through a link with that name.
          if (!state->file)
            state->file = directory ? directory->open_file(get_file_name(path), O_RDONLY)
                                    : chainps::open_file(path, O_RDONLY | O_NOFOLLOW);
          // An error closes the descriptor, because that of a network volume may be stale for good.
          FileDescriptor file = std::move(state->file);
          *bytes = read_file_range(file, path, state->offset, kMiB);
          state->offset += bytes->size();
          if (!is_descriptor_scarce(file)) state->file = std::move(file);
        },
        [state = state_, bytes, callback = std::move(callback)](const Status& status) {
          if (!state->is_closed) callback(status, std::move(*bytes));
        });
  }

 private:
  struct State {
    bool is_closed = false;
    // Only jobs use these.
    FileDescriptor file;
    uint64_t offset = 0;
  };

  ThreadedFileSystem& parent_;
  std::string path_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

void ThreadedFileSystem::submit_job(const std::string& path, std::function<void()> operation,
                                    std::function<void(const Status&)> callback) {
  pool_.submit_job(path, [this, operation = std::move(operation), callback = std::move(callback)]() mutable {
    Status status = catch_file_error(operation);
    if (callback) loop_.post(std::bind_front(std::move(callback), std::move(status)));
  });
}

std::unique_ptr<OutputFile> ThreadedFileSystem::create_file(const std::string& path) {
  return std::make_unique<Output>(*this, path);
}

std::unique_ptr<InputFile> ThreadedFileSystem::open_file(const std::string& path) {
  return std::make_unique<Input>(*this, path);
}

void ThreadedFileSystem::replace_file(const std::string& path, Buffer content,
                                      std::function<void(const Status&)> callback) {
  submit_job(
      path,
      [this, directory = find_directory(), path, content = std::move(content)] {
        if (reservation_ != nullptr && directory) reservation_->get_holder().prepare_replacement(content.size());
        directory ? directory->replace_file(get_file_name(path), content.get_bytes())
                  : write_content(write_file_atomically, path, content);
      },
      std::move(callback));
}

void ThreadedFileSystem::publish_file(const std::string& path, Buffer content,
                                      std::function<void(const Status&)> callback) {
  CHAINPS_CHECK(!get_directory_);
  submit_job(
      path, [path, content = std::move(content)] { write_content(chainps::publish_file, path, content); },
      std::move(callback));
}

void ThreadedFileSystem::remove_file(const std::string& path) {
  submit_job(path, [directory = find_directory(), path] {
    if (directory) return directory->remove_file(get_file_name(path));
    std::filesystem::remove(path);
  });
}

void ThreadedFileSystem::list_directory(const std::string& path,
                                        std::function<void(const Status&, std::vector<std::string>)> callback) {
  CHAINPS_CHECK(!get_directory_);
  const auto names = std::make_shared<std::vector<std::string>>();
  submit_job(
      path,
      [names, directory = path] {
        std::error_code error;
        const std::filesystem::directory_iterator entries(directory, error);
        // On shared storage, another server may create or remove it at any time.
        if (error && error != std::errc::no_such_file_or_directory && std::filesystem::exists(directory))
          throw std::filesystem::filesystem_error("cannot list the directory", directory, error);
        for (const auto& entry : entries) names->push_back(entry.path().filename());
        std::ranges::sort(*names);
      },
      [names, callback = std::move(callback)](const Status& status) { callback(status, std::move(*names)); });
}

void ThreadedFileSystem::measure_free_bytes(const std::string& path, const std::function<void(uint64_t)>& callback) {
  const auto free_bytes = std::make_shared<uint64_t>(UINT64_MAX);
  submit_job(
      path,
      [free_bytes, directory = find_directory()] {
        if (directory) *free_bytes = directory->get_free_bytes();
      },
      [this, free_bytes, callback](const Status&) { callback(subtract_reservation(*free_bytes)); });
}

void ThreadedFileSystem::prepare_write(uint64_t byte_count) const {
  if (reservation_ != nullptr && get_directory_) reservation_->get_holder().prepare_write(byte_count);
}

uint64_t ThreadedFileSystem::subtract_reservation(uint64_t free_bytes) const {
  if (reservation_ == nullptr || !get_directory_ || free_bytes == UINT64_MAX) return free_bytes;
  return free_bytes - std::min(free_bytes, reservation_->get_byte_count());
}

}  // namespace chainps
