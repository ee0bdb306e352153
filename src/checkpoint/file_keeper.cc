#include "checkpoint/file_keeper.h"

#include "base/error.h"
#include "wire/record_file.h"

namespace chainps {
namespace {

constexpr Duration kKeeperTickInterval = 100ms;
/// How long the outcome of a job answers further requests.
constexpr Duration kOutcomeLifetime = 2s;
constexpr Duration kWindowPollInterval = 1ms;

}  // namespace

/// Reads the server's own copy of a file, and downloads the file unless that copy is intact.
class FileKeeper::Job final : private ConnectionHandler {
 public:
  Job(FileKeeper& keeper, KeepFileRequest request)
      : keeper_(keeper),
        request_(std::move(request)),
        file_{request_.directory, request_.name},
        input_(keeper.store_.read_file(file_)),
        window_timer_(keeper.transport_, [this] { request_bytes(); }),
        silence_timer_(keeper.transport_, [this] { fail_download({StatusCode::kUnavailable, "it does not answer"}); }) {
    read_own_copy();
  }
  ~Job() override { keeper_.transport_.close_connection(source_); }

  void add_waiter(ConnectionId connection) {
    waiters_.push_back(connection);
    if (outcome_) answer_waiters();
  }

  void answer_waiters() {
    const FileResponse response{
        .status = outcome_.value_or(Status{}), .is_done = outcome_.has_value(), .progress_bytes = progress_bytes_};
    for (const ConnectionId connection : std::exchange(waiters_, {}))
      keeper_.transport_.send_frame(connection, encode_message(response));
  }

  [[nodiscard]] const KeepFileRequest& get_request() const { return request_; }
  [[nodiscard]] bool has_ended() const { return outcome_.has_value(); }
  [[nodiscard]] bool is_writing() const { return output_ && !outcome_; }
  [[nodiscard]] bool has_expired() const {
    return outcome_ && keeper_.transport_.get_time() - end_time_ >= kOutcomeLifetime;
  }

 private:
  /// `bytes` is empty at the end of the file.
  Status verify_bytes(const Buffer& bytes) {
    progress_bytes_ += bytes.size();
    byte_count_ += bytes.size();
    reader_.supply_bytes(bytes);
    while (reader_.read_frame()) {
    }
    const bool is_expected = byte_count_ == request_.byte_count && reader_.get_byte_count() == byte_count_ &&
                             reader_.get_checksum() == request_.checksum;
    if (reader_.get_status().is_ok() && (!bytes.empty() || is_expected)) return {};
    return make_status(StatusCode::kDataLoss, "{} is damaged", file_.get_path());
  }

  void read_own_copy() {
    input_->read_bytes([this](const Status& read_status, const Buffer& bytes) {
      const Status status = read_status.is_ok() ? verify_bytes(bytes) : read_status;
      if (status.is_ok() && !bytes.empty()) return read_own_copy();
      // Invariant: only a copy that has been read and found damaged is replaced. After a read error it may be intact.
      const bool needs_download = status.code == StatusCode::kNotFound || status.code == StatusCode::kDataLoss;
      if (!needs_download || !request_.source) return finish_job(status);
      is_own_copy_damaged_ = status.code == StatusCode::kDataLoss;
      reader_ = {};
      byte_count_ = 0;
      if (request_.min_free_bytes == 0) return start_download();
      get_output().sync_bytes([this](const Status& sync_status) { check_free_space(sync_status); });
    });
  }

  /// A sync measures the free space.
  void check_free_space(const Status& sync_status) {
    if (!sync_status.is_ok()) return finish_job(sync_status);
    const uint64_t required_bytes = request_.byte_count + request_.min_free_bytes;
    if (output_->get_free_bytes() >= required_bytes) return start_download();
    finish_job(make_status(StatusCode::kResourceExhausted, "a copy of {} needs {} free bytes, but the disk has {}",
                           file_.get_path(), required_bytes, output_->get_free_bytes()));
  }

  void start_download() {
    source_ = keeper_.transport_.open_connection(*request_.source, *this);
    request_bytes();
  }

  void request_bytes() {
    if (output_ && output_->get_queued_bytes() >= keeper_.window_bytes_)
      return window_timer_.fire_within(kWindowPollInterval);
    keeper_.transport_.send_frame(source_, encode_message(ReadFileRequest{file_.location, file_.name}));
    silence_timer_.fire_within(kCheckpointSilenceTimeout);
  }

  void handle_frame(ConnectionId /*connection*/, Buffer frame) override {
    silence_timer_.cancel();
    const std::optional<FileResponse> response = decode_message<FileResponse>(frame);
    if (!response) return fail_download({StatusCode::kUnavailable, "its response is malformed"});
    const Buffer bytes = Buffer::copy_from(response->bytes);
    if (const Status status = response->status.is_ok() ? verify_bytes(bytes) : response->status; !status.is_ok())
      return fail_download(status);
    if (bytes.empty()) return store_download();
    if (file_.name == kManifestName) {
      manifest_file_.insert(manifest_file_.end(), response->bytes.begin(), response->bytes.end());
    } else {
      get_output().append_bytes(bytes);
    }
    request_bytes();
  }

  void handle_close(ConnectionId /*connection*/, CloseReason /*reason*/) override {
    fail_download({StatusCode::kUnavailable, "the connection failed"});
  }

  OutputFile& get_output() {
    if (output_) return *output_;
    if (is_own_copy_damaged_) keeper_.store_.remove_file(file_);
    output_ = keeper_.store_.create_file(file_);
    output_->leave_free_space();
    return *output_;
  }

  void store_download() {
    keeper_.transport_.close_connection(source_);
    const auto finish = [this](const Status& status) { finish_job(status); };
    if (output_) return output_->sync_bytes(finish);
    keeper_.store_.publish_file(file_, Buffer::copy_from(manifest_file_), finish);
  }

  void fail_download(const Status& status) {
    finish_job(make_status(status.code, "the source at {}: {}", request_.source->address, status.message));
  }

  void finish_job(const Status& status) {
    outcome_ = status;
    end_time_ = keeper_.transport_.get_time();
    window_timer_.cancel();
    silence_timer_.cancel();
    keeper_.transport_.close_connection(source_);
    if (output_ && !status.is_ok()) keeper_.store_.remove_file(file_);
    answer_waiters();
  }

  FileKeeper& keeper_;
  KeepFileRequest request_;
  StoredFile file_;
  std::unique_ptr<InputFile> input_;
  std::unique_ptr<OutputFile> output_;    // For a range file.
  std::vector<std::byte> manifest_file_;  // A manifest must appear atomically.
  bool is_own_copy_damaged_ = false;
  ConnectionId source_{};
  RecordReader reader_;
  uint64_t byte_count_ = 0;  // Supplied to `reader_`.
  uint64_t progress_bytes_ = 0;
  std::optional<Status> outcome_;
  TimePoint end_time_;
  std::vector<ConnectionId> waiters_;
  Timer window_timer_;
  Timer silence_timer_;
};

FileKeeper::FileKeeper(Transport& transport, CheckpointStore& store, size_t window_bytes)
    : transport_(transport),
      store_(store),
      window_bytes_(window_bytes),
      tick_timer_(transport, [this] { handle_tick(); }) {}

FileKeeper::~FileKeeper() = default;

void FileKeeper::handle_request(ConnectionId connection, const KeepFileRequest& request) {
  tick_timer_.fire_within(kKeeperTickInterval);
  std::unique_ptr<Job>& job = jobs_[StoredFile{request.directory, request.name}.get_path()];
  if (job && job->get_request() != request) {
    // Two jobs must not write one path, so this caller repeats its request until the other job has ended.
    if (!job->has_ended()) return blocked_callers_.push_back(connection);
    job.reset();
  }
  if (!job) job = std::make_unique<Job>(*this, request);
  job->add_waiter(connection);
}

bool FileKeeper::is_downloading(const StoredFile& file) const {
  const auto job = jobs_.find(file.get_path());
  return job != jobs_.end() && job->second->is_writing();
}

void FileKeeper::handle_tick() {
  for (const auto& [path, job] : jobs_) job->answer_waiters();
  for (const ConnectionId connection : std::exchange(blocked_callers_, {}))
    transport_.send_frame(connection, encode_message(FileResponse{}));
  std::erase_if(jobs_, [](const auto& entry) { return entry.second->has_expired(); });
  if (!jobs_.empty()) tick_timer_.fire_within(kKeeperTickInterval);
}

}  // namespace chainps
