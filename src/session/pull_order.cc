#include "session/pull_order.h"

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"

namespace chainps {

PullOrder::Entry::Entry(PullOrder& order, const Tables& tables, bool is_blocking, std::function<void()> resume)
    : order_(order), resume_(std::move(resume)) {
  for (const TableId table : tables) {
    const auto queue = is_blocking ? order.queues_.find(table) : order.queues_.try_emplace(table).first;
    if (queue == order.queues_.end()) continue;
    std::list<Entry*>& entries = queue->second.entries;
    if (entries.empty() || entries.back() != this) positions_.push_back({queue, entries.insert(entries.end(), this)});
  }
}

PullOrder::Entry::~Entry() {
  wake_successors();
  if (is_woken_) std::erase(order_.woken_entries_, this);
  for (const auto& [queue, entry] : positions_) {
    queue->second.entries.erase(entry);
    if (queue->second.entries.empty()) order_.queues_.erase(queue);
  }
}

template <class Predicate>
bool PullOrder::Entry::check_predecessors(const Predicate& predicate) const {
  return std::ranges::all_of(positions_, [&](const Position& position) {
    return position.entry == position.queue->second.entries.begin() || predicate((*std::prev(position.entry))->state_);
  });
}

bool PullOrder::Entry::is_first() const {
  return check_predecessors([](State) { return false; });
}

bool PullOrder::Entry::may_fuse() const {
  return check_predecessors([](State state) { return state == State::kSent || state == State::kFused; });
}

bool PullOrder::Entry::may_send() const {
  return state_ != State::kOutdated && check_predecessors([](State state) { return state == State::kSent; });
}

void PullOrder::Entry::mark_sent() {
  if (std::exchange(state_, State::kSent) != State::kSent) wake_successors();
}

void PullOrder::Entry::record_read(const Arc& arc, LogIndex index) {
  if (!positions_.empty()) reads_.emplace_back(arc, index);
}

bool PullOrder::Entry::try_confirm(const RouteTable& routes) {
  if (state_ != State::kSent || !is_first()) return false;
  const auto is_overtaken = [&](const Position& position) { return has_overtaken(position.queue->second, routes); };
  if (std::ranges::any_of(positions_, is_overtaken) && !is_bug_seeded("pull_overtakes_pull")) {
    record_probe("pull_outdated");
    // The repeated read will be newer than those of all later pulls. They read again one at a time, which cannot be
    // reordered, and new pulls wait for them, so that the repetitions end.
    for (const Position& position : positions_) {
      for (auto entry = position.entry; entry != position.queue->second.entries.end(); ++entry) {
        if ((*entry)->state_ != State::kUnsent) (*entry)->state_ = State::kOutdated;
      }
    }
    return false;
  }
  for (const Position& position : positions_) {
    Queue& queue = position.queue->second;
    if (queue.entries.size() == 1) continue;
    for (const auto& [arc, index] : reads_) queue.returned_indexes[arc] = std::max(queue.returned_indexes[arc], index);
  }
  return true;
}

bool PullOrder::Entry::try_restart() {
  if (state_ != State::kOutdated || !is_first()) return false;
  state_ = State::kUnsent;
  reads_.clear();
  return true;
}

// The log index at a ring position rises through splits and merges, so reads of different arcs are comparable.
bool PullOrder::Entry::has_overtaken(const Queue& queue, const RouteTable& routes) const {
  if (queue.returned_indexes.empty()) return false;
  std::vector<LogIndex> min_indexes(routes.get_map().ranges.size());
  for (const auto& read : queue.returned_indexes) {
    routes.for_each_range(read.first, [&](uint32_t range_index) {
      min_indexes[range_index] = std::max(min_indexes[range_index], read.second);
    });
  }
  bool result = false;
  for (const auto& read : reads_) {
    routes.for_each_range(read.first,
                          [&](uint32_t range_index) { result = result || read.second < min_indexes[range_index]; });
  }
  return result;
}

// The timer keeps completions out of destructors, and behind the completion of the preceding pull.
void PullOrder::Entry::wake_successors() {
  for (const Position& position : positions_) {
    const auto next = std::next(position.entry);
    if (next == position.queue->second.entries.end() || std::exchange((*next)->is_woken_, true)) continue;
    order_.woken_entries_.push_back(*next);
    order_.timer_.fire_within({});
  }
}

void PullOrder::resume_entries() {
  while (!woken_entries_.empty()) {
    Entry& entry = *woken_entries_.front();
    woken_entries_.pop_front();
    CHAINPS_CHECK(std::exchange(entry.is_woken_, false));
    const std::function<void()> resume = entry.resume_;
    resume();
  }
}

}  // namespace chainps
