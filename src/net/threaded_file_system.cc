#include "net/threaded_file_system.h"

#include <fcntl.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/hash.h"
#include "os/direct_file.h"

namespace chainps {

class ThreadedFileSystem::Worker {
 public:
  using Callback = std::function<void(const Status&)>;

  explicit Worker(EventLoop& loop) : loop_(loop), thread_(std::bind_front(&Worker::run_jobs, this)) {}

  /// Runs `operation` on this thread, then `callback` on the loop with the error that it threw, if any.
  void submit_job(std::function<void()> operation, Callback callback = {}) {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back({std::move(operation), std::move(callback)});
    condition_.notify_one();
  }

  static Status catch_error(const std::function<void()>& operation) {
    try {
      operation();
      return {};
    } catch (const Error& error) {
      return error.get_status();
    } catch (const std::filesystem::filesystem_error& error) {
      return {StatusCode::kIoError, error.what()};
    }
  }

 private:
  struct Job {
    std::function<void()> operation;
    Callback callback;
  };

  std::optional<Job> wait_for_job(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait(lock, stop_token, [this] { return !jobs_.empty(); })) return std::nullopt;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  void run_jobs(const std::stop_token& stop_token) {
    while (std::optional<Job> job = wait_for_job(stop_token)) {
      Status status = catch_error(job->operation);
      if (job->callback) loop_.post(std::bind_front(std::move(job->callback), std::move(status)));
    }
  }

  EventLoop& loop_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<Job> jobs_;
  std::jthread thread_;
};

class ThreadedFileSystem::Output final : public OutputFile {
 public:
  Output(Worker& worker, const std::string& path) : worker_(worker) {
    worker.submit_job([state = state_, path] { state->run_unless_failed([&] { state->file.emplace(path); }); });
  }

  ~Output() override {
    state_->is_closed = true;
    worker_.submit_job([state = state_] { state->file.reset(); });
  }

  void append_bytes(Buffer bytes) override {
    batch_bytes_ += bytes.size();
    if (bytes.size() <= Buffer::kBlockBytes / 2) bytes = copy_to_own_block(bytes);
    if (batch_.empty() || !batch_.back().try_append(bytes)) batch_.push_back(std::move(bytes));
    if (batch_bytes_ >= kMaxBatchBytes) submit_batch();
  }

  void sync_bytes(std::function<void(const Status&)> callback) override {
    submit_batch();
    worker_.submit_job(
        [state = state_] {
          state->run_unless_failed([&] { state->file->sync_file(); });
          throw_if_error(state->status);
        },
        [state = state_, callback = std::move(callback)](const Status& status) {
          if (!state->is_closed) callback(status);
        });
  }

  [[nodiscard]] size_t get_queued_bytes() const override { return state_->queued_bytes; }

 private:
  static constexpr size_t kMaxBatchBytes = 512 * kKiB;

  struct State {
    void run_unless_failed(const std::function<void()>& operation) {
      if (status.is_ok() && !is_closed) status = Worker::catch_error(operation);
    }

    std::atomic<bool> is_closed = false;
    std::atomic<size_t> queued_bytes = 0;
    // Only the worker uses these.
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
    worker_.submit_job([state = state_, batch = std::exchange(batch_, {}), byte_count] {
      state->run_unless_failed([&] { state->file->append_buffers(batch); });
      state->queued_bytes -= byte_count;
    });
  }

  Worker& worker_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  std::vector<Buffer> batch_;
  size_t batch_bytes_ = 0;
  Buffer free_space_;
};

class ThreadedFileSystem::Input final : public InputFile {
 public:
  Input(Worker& worker, const std::string& path) : worker_(worker) { state_->path = path; }

  ~Input() override {
    state_->is_closed = true;
    worker_.submit_job([state = state_] { state->file = {}; });
  }

  void read_bytes(std::function<void(const Status&, Buffer)> callback) override {
    const auto bytes = std::make_shared<Buffer>();
    worker_.submit_job(
        [state = state_, bytes] {
          if (!state->file) state->file = chainps::open_file(state->path, O_RDONLY);
          *bytes = read_file_range(state->file, state->path, state->offset, kMiB);
          state->offset += bytes->size();
        },
        [state = state_, bytes, callback = std::move(callback)](const Status& status) {
          if (!state->is_closed) callback(status, std::move(*bytes));
        });
  }

 private:
  struct State {
    bool is_closed = false;
    // Only the worker uses these.
    std::filesystem::path path;
    FileDescriptor file;
    uint64_t offset = 0;
  };

  Worker& worker_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

ThreadedFileSystem::ThreadedFileSystem(EventLoop& loop) : loop_(loop) {}
ThreadedFileSystem::~ThreadedFileSystem() = default;

ThreadedFileSystem::Worker& ThreadedFileSystem::get_worker(const std::string& path) {
  std::unique_ptr<Worker>& worker = workers_[hash_string(path) % workers_.size()];
  if (!worker) worker = std::make_unique<Worker>(loop_);
  return *worker;
}

std::unique_ptr<OutputFile> ThreadedFileSystem::create_file(const std::string& path) {
  return std::make_unique<Output>(get_worker(path), path);
}

std::unique_ptr<InputFile> ThreadedFileSystem::open_file(const std::string& path) {
  return std::make_unique<Input>(get_worker(path), path);
}

void ThreadedFileSystem::replace_file(const std::string& path, Buffer content,
                                      std::function<void(const Status&)> callback) {
  get_worker(path).submit_job(
      [path, content = std::move(content)] {
        create_parent_directories(path);
        write_file_atomically(path, {reinterpret_cast<const char*>(content.data()), content.size()}, kPrivateFileMode);
      },
      std::move(callback));
}

void ThreadedFileSystem::remove_file(const std::string& path) {
  get_worker(path).submit_job([path] { std::filesystem::remove(path); });
}

void ThreadedFileSystem::list_directory(const std::string& path,
                                        std::function<void(const Status&, std::vector<std::string>)> callback) {
  const auto names = std::make_shared<std::vector<std::string>>();
  get_worker(path).submit_job(
      [path, names] {
        if (!std::filesystem::exists(path)) return;
        for (const auto& entry : std::filesystem::directory_iterator(path)) names->push_back(entry.path().filename());
        std::ranges::sort(*names);
      },
      [names, callback = std::move(callback)](const Status& status) { callback(status, std::move(*names)); });
}

}  // namespace chainps
