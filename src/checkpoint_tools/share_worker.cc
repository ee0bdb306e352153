#include "checkpoint_tools/share_worker.h"

#include <boost/asio/post.hpp>

#include <atomic>
#include <mutex>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "checkpoint/chain.h"
#include "checkpoint/loader.h"
#include "checkpoint_tools/blocking_store.h"
#include "checkpoint_tools/save.h"
#include "client/blocking_calls.h"
#include "storage/storage.h"
#include "wire/row_records.h"

namespace chainps {
namespace {

/// A job outlasts the restart of all managers, so that their successors need not read its files again.
constexpr Duration kJobLifetime = 30s;
constexpr Duration kLoadRetryDelay = 1s;
/// It exceeds kCheckpointTimeout, because each repeat counts as progress until it fails.
constexpr Duration kMaxListingRetryDelay = 2min;

bool is_file_error(const Error& error) {
  const StatusCode code = error.get_code();
  return code == StatusCode::kNotFound || code == StatusCode::kIoError || code == StatusCode::kDataLoss;
}

}  // namespace

/// The state of one job id. Thread-safe.
class ShareWorker::Job {
 public:
  Job(ClusterFile cluster, ShareRequest request) : cluster_(std::move(cluster)), request_(std::move(request)) {}

  [[nodiscard]] bool is_abandoned() const { return TimePoint::clock::now() >= expiry_time_.load(); }
  void abandon() {
    expiry_time_ = TimePoint::min();
    stop_source_.request_stop();
  }

  /// Returns the parts to pass to run_part(), so that at most `max_running_count` run.
  std::vector<PartIndex> start_parts(const ShareRequest& request, const ClusterMap& map, size_t max_running_count) {
    const TimePoint now = TimePoint::clock::now();
    expiry_time_ = now + kJobLifetime;
    const std::scoped_lock lock(mutex_);
    if (!request.share.empty()) share_ = request.share;
    if (is_loading() && map_.ranges.empty() && map.cluster_id == request_.target_cluster) map_ = map;
    std::vector<PartIndex> parts;
    while (running_parts_.size() < max_running_count) {
      const std::optional<PartIndex> part = take_part();
      if (!part) break;
      parts.push_back(*part);
    }
    return parts;
  }

  ShareResponse build_response() {
    const std::scoped_lock lock(mutex_);
    ShareResponse response = response_;
    // A wait for the cluster times out sooner, so only a read can take this long. Other servers then take the share.
    const bool is_busy = !response.has_listed_files || !running_parts_.empty();
    if (is_busy && TimePoint::clock::now() - progress_time_.load() > kCheckpointTimeout + kLoadRetryDelay) {
      response.has_listed_files = true;
      response.file_error = fmt::format("a read in {:?} has hung for {} s", request_.location, kCheckpointTimeout / 1s);
      return response;
    }
    for (const auto& [part, files] : held_files_) response.held_parts.push_back(part);
    return response;
  }

  /// Returns true if try_list_files() is to run again. No part starts until it has succeeded.
  ///
  /// Invariant: a load gives up only on damaged files. The old model is gone, and a read error may be transient.
  bool try_start_listing() {
    const std::scoped_lock lock(mutex_);
    if (!is_loading() || is_listing_ || !running_parts_.empty() || TimePoint::clock::now() < listing_time_)
      return false;
    listing_time_ = TimePoint::max();
    return is_listing_ = true;
  }

  /// Returns false if it must be repeated, because the object store does not answer.
  bool try_list_files() {
    std::map<PartIndex, std::vector<RangeFile>> held_files;
    std::string file_error;
    try {
      chain_.emplace(request_.location, std::bind_front(&Job::open_source, this));
      if (get_manifest().id != request_.checkpoint)
        throw_error(StatusCode::kConflict, "{:?} has another checkpoint", request_.location);
      chain_->check_ancestors();
      const std::vector<std::string> names = list_location(request_.location, stop_source_.get_token());
      for (PartIndex part = 0; part < get_manifest().ranges.size(); ++part) {
        for (const RangeFile& copy : get_manifest().ranges[part]) {
          const std::string name = get_range_file_name(get_manifest().id, copy);
          if (std::ranges::binary_search(names, name) && !damaged_names_.contains(name))
            held_files[part].push_back(copy);
        }
      }
      held_files[count_parts(get_manifest()) - 1] = {};
    } catch (const std::exception& error) {
      const auto* own_error = dynamic_cast<const Error*>(&error);
      if (own_error != nullptr && own_error->get_code() == StatusCode::kUnavailable && !is_abandoned()) return false;
      file_error = error.what();
    }
    const std::scoped_lock lock(mutex_);
    held_files_ = std::move(held_files);
    response_.has_listed_files = true;
    if (!file_error.empty() || damaged_names_.empty()) response_.file_error = file_error;
    if (!file_error.empty()) schedule_listing();
    is_listing_ = false;
    return true;
  }

  /// Continues with the rest of the share.
  void run_parts(std::optional<PartIndex> part) {
    while (part) {
      run_part(*part);
      const std::scoped_lock lock(mutex_);
      running_parts_.erase(*part);
      part = take_part();
    }
  }

 private:
  [[nodiscard]] const Manifest& get_manifest() const { return chain_->get_manifest(); }
  [[nodiscard]] bool is_loading() const { return request_.target_cluster != ClusterId{}; }

  /// Requires mutex_.
  void schedule_listing() {
    if (listing_time_ != TimePoint::max()) return;
    listing_time_ = TimePoint::clock::now() + listing_delay_;
    listing_delay_ = std::min(2 * listing_delay_, kMaxListingRetryDelay);
  }

  /// Requires mutex_.
  std::optional<PartIndex> take_part() {
    const TimePoint now = TimePoint::clock::now();
    if (is_abandoned() || is_listing_ || now < retry_time_ || (is_loading() && map_.ranges.empty()))
      return std::nullopt;
    for (const PartIndex part : share_) {
      if (!held_files_.contains(part) || finished_parts_.contains(part) || !running_parts_.insert(part).second)
        continue;
      progress_time_ = now;
      return part;
    }
    return std::nullopt;
  }

  void check_cancellation() const {
    if (is_abandoned()) throw Error(StatusCode::kCancelled, "nobody polls the job");
  }

  void run_part(PartIndex part) try {
    std::vector<uint64_t> row_counts;
    if (is_loading()) {
      load_part(part);
    } else {
      row_counts = read_part(part, [](const auto&... /*rows*/) {});
    }
    const std::scoped_lock lock(mutex_);
    finished_parts_.insert(part);
    response_.finished_parts.push_back({part, std::move(row_counts)});
    response_.load_error.clear();
  } catch (const std::exception& error) {
    const std::scoped_lock lock(mutex_);
    if (!held_files_.contains(part)) return;
    response_.load_error = error.what();
    retry_time_ = TimePoint::clock::now() + kLoadRetryDelay;
  }

  void load_part(PartIndex part) {
    EventLoop loop(cluster_.read_credentials());
    const auto run_loop = [&](const ManagerCaller& managers, const std::function<bool()>& condition) {
      loop.run_iteration(0s);  // Sends the queued requests even if the window has room for more.
      run_loop_until(loop, managers, kCheckpointTimeout, [&] {
        check_cancellation();
        return condition();
      });
      progress_time_ = loop.get_time();
    };
    CheckpointLoader loader(loop, cluster_.managers, map_, run_loop);
    read_part(part, [&](const TableRecord& table, const auto&... records) {
      if (!contains_value(request_.skipped_tables, table.id)) loader.load_records(table, records...);
    });
    if (part == get_manifest().ranges.size()) loader.load_sessions(get_manifest());
    loader.flush_requests();
    if (part < get_manifest().ranges.size()) write_log("loaded range {} of checkpoint {:?}", part, request_.location);
  }

  /// Passes the rows of the first intact copy to `sink`, and counts them by table. Forgets the unreadable copies.
  std::vector<uint64_t> read_part(PartIndex part, const ImportSink& sink) {
    if (part == get_manifest().ranges.size()) return {};
    while (true) {
      std::unique_lock lock(mutex_);
      const RangeFile copy = held_files_.at(part).front();
      lock.unlock();
      std::vector<uint64_t> row_counts(get_manifest().tables.size());
      bool is_open = false;  // Until then, errors name their files.
      bool is_in_sink = false;
      try {
        const RangeReader reader = chain_->add_ancestors(chain_->open_own_copy(copy));
        is_open = true;
        reader.read_records([&](const TableRecord& table, ImportLayout layout, auto records) {
          is_in_sink = true;
          sink(table, layout, records);
          is_in_sink = false;
          // Push counters count as the rows that take as much memory.
          const ImportLayout row_layout = std::min(layout, ImportLayout::kRowsWithAges);
          row_counts.at(&table - get_manifest().tables.data()) +=
              records.size() / get_record_bytes(table.spec, row_layout);
        });
        return row_counts;
      } catch (const Error& error) {
        if (is_in_sink || !is_file_error(error)) throw;
        lock.lock();
        const std::string name = get_range_file_name(get_manifest().id, copy);
        const std::string path = join_location(request_.location, name);
        if (error.get_code() == StatusCode::kDataLoss) {
          damaged_names_.insert(name);
        } else {
          schedule_listing();
        }
        response_.file_error = is_open ? fmt::format("{}: {}", path, error.what()) : error.what();
        std::vector<RangeFile>& copies = held_files_.at(part);
        copies.erase(copies.begin());
        if (!copies.empty()) continue;
        held_files_.erase(part);
        throw;
      }
    }
  }

  ByteSource open_source(const StoredFile& file) {
    return [this, source = open_stored_file(file, stop_source_.get_token())](uint64_t offset) {
      check_cancellation();
      progress_time_ = TimePoint::clock::now();
      return source(offset);
    };
  }

  const ClusterFile cluster_;
  const ShareRequest request_;
  std::optional<CheckpointChain> chain_;  // Changes only in a listing, during which no part runs.
  ClusterMap map_;                        // Constant once it has ranges.
  std::stop_source stop_source_;
  std::atomic<TimePoint> expiry_time_ = TimePoint::max();
  std::atomic<TimePoint> progress_time_ = TimePoint::clock::now();

  std::mutex mutex_;
  std::vector<PartIndex> share_;
  std::map<PartIndex, std::vector<RangeFile>> held_files_;
  std::set<PartIndex> running_parts_;
  std::set<PartIndex> finished_parts_;
  ShareResponse response_;  // Without `held_parts`.
  TimePoint retry_time_;
  std::set<std::string> damaged_names_;  // Constant during a listing.
  bool is_listing_ = true;
  TimePoint listing_time_ = TimePoint::max();
  Duration listing_delay_ = kLoadRetryDelay;
};

ShareWorker::~ShareWorker() {
  for (const auto& [id, job] : jobs_) job->abandon();
}

ShareResponse ShareWorker::answer_request(const ShareRequest& request, const ClusterMap& map) {
  if (request.location.empty()) return {.has_listed_files = true};
  try {
    if (!threads_) threads_.emplace(thread_count_);
  } catch (const std::exception& error) {
    return {.has_listed_files = true, .file_error = fmt::format("cannot start a thread: {}", error.what())};
  }
  std::erase_if(jobs_, [](const auto& entry) { return entry.second->is_abandoned(); });
  std::shared_ptr<Job>& job = jobs_[request.job_id];
  const bool is_new = !job;
  if (is_new) job = std::make_shared<Job>(cluster_, request);
  if (is_new || job->try_start_listing()) {
    boost::asio::post(*threads_, [job] {
      while (!job->try_list_files()) std::this_thread::sleep_for(kLoadRetryDelay);
    });
  }
  for (const PartIndex part : job->start_parts(request, map, thread_count_))
    boost::asio::post(*threads_, [job, part] { job->run_parts(part); });
  return job->build_response();
}

}  // namespace chainps
